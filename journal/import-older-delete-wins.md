# An older delete removed a newer row of its millisecond

**Found by** the independent tester of the write-path fixes. A delete at `.123` removed a row at `.123456`, with exit status 0.

**Cause.** Only dates with over three fraction digits were [checked for a tie](import-microsecond-versions.md), but many programs
omit trailing zeros. Also, a row that equalled the stored content was taken to have the stored date.

**Fix.** Every date with a fraction is checked, and equal content no longer admits a delete. Once an import has read a date
with digits beyond milliseconds, it checks the dates without a fraction too.

**Test.** `VersionedImportTest`.

**Cost.** Dates in milliseconds take the same extra reads, and such a delete with the date of an earlier import's upsert fails.

**Open; no fix is possible within the promises.** A delete at `10:00:00`, read before any finer date, removes a row that an earlier import
stored at `10:00:00.000456`. That row and one at `10:00:00` leave the same state in the cluster, because a date's version is its millisecond.
The same delete must remove the second, as every feed in whole seconds needs, so it cannot spare the first. Rounding such a row up to the next
millisecond would tell them apart, but would let it replace a later row that 0.4.0 stored. `olderDeleteWithoutAFractionFails` is an expected
failure, and `deleteInAFeedOfWholeSecondsAppliesAtTheStoredDate` guards the other side.
