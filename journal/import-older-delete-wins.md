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

**Fix.** At the first such tie, `VersionTies` reads up to 1,000 versions of the collection. If one is not a whole second, the source has fractions, and
the delete is refused. An import that would store a finer date without having stored any such version first writes one, as a delete of the id
`_tidemark_import_finer_dates`.

**Tests.** `olderDeleteWithoutAFractionFails`; `deleteInAFeedOfWholeSecondsAppliesAtTheStoredDate` guards the other side.

**Cost.** A read before each batch with deletes in whole seconds, and that sample. In a collection with fractions, such a delete with the date of an earlier
import's upsert fails. Scans, exports and the change feed show the added delete.

**Open.** The sample can miss the few finer dates of a collection with over 1,000 ids whose other dates are whole seconds.
`olderDeleteWithoutAFractionFailsAmongManyDatesInWholeSeconds` is an expected failure. Older releases did not write the added delete.

| Rejected by reasoning | Why |
|---|---|
| Reading all versions | Each import of a feed in whole seconds with one tie would download the whole collection. |
| Refusing every such tie | A source that marks a row as deleted and keeps its date could not be imported. |
| Rounding the finer date up | The row would replace a later one that 0.4.0 stored. |
