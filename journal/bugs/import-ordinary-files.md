# Ordinary files were refused

**Found by** a trial with the exports of other products. `import` refused pandas' default CSV, a header with a quoted line
break, a JSON row without one of several text fields, and dates such as `Wed Aug 12 09:15:00 +0000 2026` and `13/08/2026`.

**Cause.** Every cell needed a column name, the header was one line, every text field was required, and dates had a short list
of whole patterns.

**Fix.** Row numbers in leading unnamed columns are dropped; any other unnamed value is still an error, since it could be data.
A header may span lines. A row needs one of its text fields, and [a misspelt one](import-missing-deleted-column.md) is found
before any write. `Timestamps` separates date, time and zone, tries every order of the numeric fields, and accepts the date if
exactly one exists and agrees with its weekday.

**Test.** `TimestampsTest`, and in `InputFormatsTest` `dropsRowNumbersButNoOtherUnnamedValue`,
`readsAHeaderWithAQuotedLineBreak` and `readsARowThatOmitsOneOfSeveralTextFields`.

**Cost.** None known. Nested JSON objects are still refused.

Of 122 generated variants of two sample files, one was then still misread: a spreadsheet's row of totals became the document
`Total`. It is now refused with its line (`refusesTheTotalsOfASpreadsheet`).
