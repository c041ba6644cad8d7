# An older delete removed a newer row of its millisecond

**Found by** the independent tester of the write-path fixes. A delete at `.123` removed a row at `.123456`, with exit status 0.

**Cause.** Only dates with over three fraction digits were [checked for a tie](import-microsecond-versions.md), but many programs
omit trailing zeros. Also, a row that equalled the stored content was taken to have the stored date.

**Fix.** Every date with a fraction is checked, and equal content no longer admits a delete. Once an import has read a date
with digits beyond milliseconds, it checks the dates without a fraction too.

**Test.** `VersionedImportTest`.

**Cost.** Dates in milliseconds take the same extra reads, and such a delete with the date of an earlier import's upsert fails.

## A delete without a fraction

A delete at `10:00:00`, read before any finer date, still removed a row that an earlier import stored at `10:00:00.000456`. That row and one at
`10:00:00` have the same version, and a feed in whole seconds needs the delete to remove the second.

**First fix.** At the first such tie, `VersionTies` read up to 1,000 versions of the collection, and refused the delete if one was not a whole second. An import that
stored no such version first wrote one, as a delete of the id `_tidemark_import_finer_dates`. The sample could miss it. Also, later rows in whole seconds could replace all
versions with a fraction for which that delete had been omitted.

**Fix.** An import writes that delete before any finer date that is stored as a whole second, whatever its other rows are. At a tie, `VersionTies` reads all versions, under a pin,
until it finds a fraction. It reads them again only for a row that was committed after that scan. Reading just the deleted ids cannot work: the row does not have the digits, and
only a scan returns the version of a deleted id.

**Tests.** `olderDeleteWithoutAFractionFails*`, of which `…AmongManyDatesInWholeSeconds` and `…AfterTheOtherFractionsAreReplaced` fail with the first fix.
`deleteInAFeedOfWholeSecondsAppliesAtTheStoredDate` guards the other side. One assertion, that another row's fraction avoids the added delete, required the second flaw and was removed.

**Cost.** A read before each batch with deletes in whole seconds. An import of a feed in whole seconds with such a tie downloads the whole collection. In a collection with
fractions, such a delete with the date of an earlier import's upsert fails. Scans, exports and the change feed show the added delete, which one in 1,000 random dates in microseconds causes.

## Open: rows that an earlier release imported

Release 0.4.0 sent the same request for `10:00:00.000456` and `10:00:00`. If no version in the collection has a fraction, the two cases leave identical data, and the delete must apply in
one and not in the other. No fix can tell them apart. `olderDeleteWithoutAFractionFailsForARowOfAnEarlierRelease` is an expected failure.

| Rejected by reasoning | Why |
|---|---|
| Refusing every such tie | A source that marks a row as deleted and keeps its date could not be imported. |
| Rounding the finer date up | The row would replace a later one that 0.4.0 stored. |
