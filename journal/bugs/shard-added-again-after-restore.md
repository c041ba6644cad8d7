# A log node brought an abandoned shard back after a return to a backup

**Found by** the independent tester of the operator's tools, with a lead on members that keep their newer disks.

**Symptom.** Log nodes and a shard were added after a backup, and the cluster returned to that backup. A second `set-log-shards` stopped all fresh reads
for good. Without it, `purge` succeeded while those nodes held the dropped text.

**Cause.** The confirmation of a restore released a log node with all its files, and a shard's only identity is its number. The next cut covered entries
that the abandoned shard had compacted.

**Fix.** A log node's file `last-write` shows that its disk is of the abandoned history; the creation of a shard and the replacement of a member now count
as writes there. Before any member starts, `AbandonedShards` decides for each shard:

| The copy on the disk | Action |
|---|---|
| The backup has no entry of the shard, or the node joined it later | It is deleted with its membership file. |
| It has later members, or has compacted entries that no segment of the backup covers | The node exits and names the fix. It deletes nothing, because it may have the only copy. |
| It only has further entries | The node waits for their commit deadlines, so that their records are void. Disks that were copied at slightly different times thus still work. |

A node with records of a shard that the controllers lack exits if no restore was confirmed.

**Rejected.** A random id for each shard. Existing shards have none, a lost id file would delete a good log, and it does not cover a newer copy of the same shard.

**Tests.** `AbandonedShardsTest`, `ReturnToBackupTest`.

**Cost.** After a restore, a node with a newer disk reads its log once more, and waits for at most the timeout of its last write.

**Later.** Release 0.6.0 [replaced this](../rollbacks-and-foreign-disks.md).
