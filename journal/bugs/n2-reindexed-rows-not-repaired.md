# A reindex put writes beyond the repair that the backup and the log gave them

**Found by** the developers as a stated limit, and reproduced by the independent tester of backups (`n2_reindexed_rows_not_repaired`). After a backup and a
`reindex`, the loss of the segments left that collection lost, and another one that a merge had put into the same segment.

**Cause.** A reindex loads its rows without the log, and a replay gave up if its base lacked a load.

**Fix.** The loaded rows are a function of the source's snapshot at the copy's `created_ts`. The controller records the sources in the collection, and
`ReindexReplay` reads that snapshot from a checkpoint of the store or the backup and from the log, and indexes it again. It recurses through up to 32 reindexes.
An unmerged loaded segment is replaced directly, if its row and key counts agree; otherwise the rows enter the ordinary replay.

**Rejected, by reasoning.** Keeping the loaded segment unmerged protects only the other collections. Copying all rows through the log makes a large
reindex exceed `max_pinned_log_mib` with its own writes. The indexers cannot write to the backup.

**What remains.** A `bulk-load`, a large `recover` and a reindex by release 0.6.0 have no such source. See [the lost load](n2-loaded-rows-not-repaired.md).

**Cost.** A new field `reindex_sources`. A repair reads each source partition that can have ids of its own partition.

**Tests.** `StoreFaultSimulationTest.theBackupAndTheLogRepairAnEmptyStoreAfterReindexes`, and `repairsOfReindexedRowsChangeNoSnapshot` under all faults of that simulation.
