# The rule of a Markdown table became a document

**Found by** the independent tester of the clients. `sqlite3 -markdown` output gave a document with the id `-----`.

**Cause.** A rule needed dashes in every cell, but the outer `|` add empty cells.

**Fix.** `CsvRowReader.isHeaderRule` ignores those cells, and accepts alignment colons.

**Test.** `InputFormatsTest.skipsTheRuleOfAMarkdownTable`.
