# A running reindex kept purged text in a load's copy

**Found by** the independent tester of the [load's copy](n2-loaded-rows-not-repaired.md) (`reindex_keeps_purged_text_in_load_copy`). `purge` and `backup --keep 0s` succeeded, and the copy stayed.

**Cause.** The reindex's unfinished collection counted as one that needs the copy.

**Fix.** It does not count while it loads. Its pin keeps the source's snapshot in the backup, which is what a repair reads.

**Cost.** None.

**Test.** `BackupCopierTest.aRunningReindexKeepsNoCopyOfItsSourcesLoad`.
