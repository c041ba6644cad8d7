# A log node's newer disk lacked changes that the backup retained

**Found by** reading [the check of such disks](shard-added-again-after-restore.md).

**Symptom.** After a return to a backup, the cluster was ready and listed a pin that holds changes, but that pin's feed got `unavailable`.

**Cause.** The check compared a shard's snapshot only with the unflushed entries. The controllers retain flushed ones too, for pins and `log_retention`.

**Fix.** The node exits and names the pin if one holds a compacted change, because another member may still have it. Otherwise it makes the controllers
truncate the log through the compacted cuts, which the abandoned history had already expired. Feeds then get `snapshot_expired`, and repairs use other sources.

Exiting in that case too was rejected: a backup whose log disks were copied just after the controllers' would be unusable.

**Test.** `AbandonedShardsTest.aCopyThatHasCompactedFlushedEntriesEndsTheirRetentionUnlessAPinHoldsThem`.

**Cost.** Unpinned changes that only a restored member has end early.
