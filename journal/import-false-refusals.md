# Valid files were refused

**Found by** the independent tester of the write-path fixes. Four kinds of file that 0.4.0 imports failed.

**Cause.** The new checks for damaged or misread input were too broad.

**Fix.** `[bug], [ui]` is a plain list. A row whose id and another cell are the same column name needs more evidence to be a header.

**Test.** `InputFormatsTest`.

**Open.** A gzip file with zero padding is refused. So is JSON without the deleted column if another field is `true` or `1`,
which looks like [a misspelt column](import-missing-deleted-column.md). No fix of these two was attempted.
