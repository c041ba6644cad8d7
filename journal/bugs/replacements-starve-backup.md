# Frequent replacements prevented every backup

**Found by** the independent tester of the leads, with `replacements_starve_backup`: five replacements a second on 64 partitions, and `backup` timed out.

**Cause.** A checkpoint has the catalog of its own time and the segments of an earlier one. A collection that was published in between is partial,
so `backup` waited for a round of flushes without any publication.

**Fix.** The checkpoint's writer remembers a catalog until all partitions have flushed its timestamp, and adds it to a checkpoint that has a later
publication (`CatalogHistory`). The backup is then the snapshot of that catalog. It needs the rows of the replaced collections, so flushes and merges now keep a
dropped collection's rows until the GC horizon, which the backup pins, has passed the drop (`DroppedRows`). The writer applies the same predicate, and offers no
catalog whose rows may be gone.

I rejected one snapshot for each collection, from several checkpoints: it is not one catalog, and a name that is replaced during every flush never gets one.

**Cost.** A drop frees its space up to `snapshot_retention` later, and up to 5 minutes later under a pin. Checkpoints have three new fields. While a segment is
damaged, or [an erasure waits](erasure-rewrites-dropped-rows-in-loop.md), rows are discarded at once as before; a run that finds no quiet round by `--timeout` then saves the other collections, and exits with 1.

**Tests.** `BackupTest.aBackupHasACollectionThatIsReplacedDuringEveryFlush`, `BackupCopierTest.takesTheEarlierCatalogIfACollectionWasPublishedAfterTheFlush`,
`CatalogHistoryTest`. The first one depends on timing, and passed once with the rows discarded at once;
`CatalogHistoryTest.flushesAndMergesKeepTheRowsOfADropUntilTheGcHorizonPassesIt` covers that part.
