# An idle checkpoint of release 0.5.0 could make a repair skip writes

**Found by** a tester, as a lead (`idle_checkpoint_skips_writes`). It takes a restore of all disks and clocks, a checkpoint of the abandoned history, and a lost segment.

**Cause.** Such a checkpoint names only its last write. An idle history goes on flushing, so its `flushed_ts` can be above writes of the new history, and the replay began there.

**Fix.** A repair trusts a checkpoint without a cluster id only through its last write, and replays the log from there. Refusing those that span an election was rejected, because it would refuse the backups of most idle clusters.

**Cost.** None: if the history is the same, the log has no record in between.

**Test.** `CheckpointRepairTest.replaysTheWritesBelowTheIdleFlushOfACheckpointWithoutAClusterId`.
