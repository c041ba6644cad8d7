# A log node's newer disk lacked changes that the backup retained

**Found by** reading [the check of such disks](shard-added-again-after-restore.md).

**Symptom.** After a return to a backup, the cluster was ready and listed a pin that holds changes, but that pin's feed got `unavailable`.

**Cause.** The check compared a shard's snapshot only with the unflushed entries. The controllers retain flushed ones too, for pins and `log_retention`.

**Fix.** The node exits and names the pin if one holds a compacted change, because another member may still have it. Otherwise it starts, and
consumers read those entries from the restored members.

**Failed attempt.** At first the node also made the controllers truncate the log through its compacted cuts, so that feeds got `snapshot_expired`.
The independent tester of this fix showed that this lost 4,000 rows which two restored members had and the restored store lacked
(`newer_log_disk_truncates_restore`). Only an inventory may release the log, so that command was removed.

Exiting without a pin too was rejected: a backup whose log disks were copied just after the controllers' would be unusable.

**Test.** `AbandonedShardsTest.aCopyThatHasCompactedFlushedEntriesIsRefusedForAPinAndNeverTruncatesTheLog`.

**Cost.** If no member of a shard was restored, feeds that need its compacted entries get `unavailable`, and repairs [use other sources](compacted-log-blocks-repair.md).
