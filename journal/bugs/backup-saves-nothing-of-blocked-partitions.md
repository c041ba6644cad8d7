# `backup` saved nothing while damage blocked every partition

**Found by** an independent tester, and listed among the open leads (`backup_saves_nothing_of_blocked_partitions`). With one partition and an unflushed patch of a lost collection, a run failed and advised to check the indexers.

**Cause.** A partial backup took its snapshot from the partitions that had flushed, and there was none.

**Fix.** It then takes the timestamp of a checkpoint from after its start. The backup has what the partitions had flushed, names all collections as incomplete, and exits with 1. If no such checkpoint arrives
within `--timeout`, the error names the damage. `drain --wait` names damaged objects at its timeout too.

**Cost.** None.

**Test.** `BackupCopierTest.aBackupSavesWhatTheOnlyPartitionHasFlushedBeforeDamageBlockedIt`. The message of `drain` has none.
