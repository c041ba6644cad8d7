# An older delete removed a newer row of its millisecond

**Found by** the independent tester of the write-path fixes. A delete at `.123` removed a row at `.123456`, with exit status 0.

**Cause.** Only dates with over three fraction digits were [checked for a tie](import-microsecond-versions.md), but many programs
omit trailing zeros. Also, a row that equalled the stored content was taken to have the stored date.

**Fix.** Every date with a fraction is checked, and equal content no longer admits a delete.

**Test.** `VersionedImportTest`.

**Cost.** Dates in milliseconds take the same extra reads, and such a delete with the date of an earlier import's upsert fails.

**Open.** A delete without a fraction still removes a row from the first millisecond of its second. Checking it would refuse
ordinary feeds in whole seconds or days.
