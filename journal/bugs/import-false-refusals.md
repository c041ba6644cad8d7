# Valid files were refused

**Found by** the independent tester of the write-path fixes. Four kinds of file that 0.4.0 imports failed.

**Cause.** The new checks for damaged or misread input were too broad.

**Fix.** `[bug], [ui]` is a plain list. A row whose id and another cell are the same column name needs more evidence to be a header.
Zero bytes may end a gzip file, but no data may follow them. JSON without the deleted column is refused only if a true field has a similar
name, or one that means deletion; `"priority": 1` gives a warning.

**Test.** `InputFormatsTest`.

**Cost.** A delete flag under an unrelated name is [imported as an attribute](import-missing-deleted-column.md) again, with that warning. A last
gzip member that was overwritten with zeros from its first byte looks like padding, as it does to gzip(1).
