# With every partition blocked, `backup` saved nothing unless a checkpoint happened to be written

**Status: fixed** (`blocked_backup_needs_new_checkpoint`).

**Found by** the independent tester of the store's fixes, as the rest of [an earlier bug](backup-saves-nothing-of-blocked-partitions.md). With no writes and `--timeout 15s`, the run saved nothing and advised to check the indexers.

**Cause.** A partial backup needs a checkpoint from after its start. While damage blocks all flushes no manifest changes, so the next checkpoint came only after 5 minutes.

**Fix.** While a manifest has damage, each flush request causes one checkpoint. Accepting an older checkpoint was rejected: a new one is also the proof that `--object-store` is the cluster's store and not a copy.

**Cost.** One more checkpoint for each flush request during damage.

**Test.** `CheckpointWriterTest.writesOneCheckpointForAFlushRequestThatDamageBlocks`.
