# Two foreign log disks without an id confirmed each other

**Found by** the developers, while they designed [cluster identity](../cluster-identity.md).

**Symptom.** Two members of a shard started on another cluster's log disks of release 0.3.0. Both adopted this cluster's id, and were a majority of the shard.

**Cause.** A shared writer id proves that two copies come from one cluster, but not from which.

**Fix.** `CutAgreement` first compares the disk with the controllers' retained cuts. The last entry of a range must have the range's term, and a commit
deadline within the 4 s after its commit timestamp. A disk on which most such entries differ is refused. One on which most agree waits for its
foreign peers to be replaced, instead of exiting with the advice to empty it.

That first fix missed an idle cluster, which retains no cut. The controllers still have each shard's sequenced index and record count, so
`StoredShard` replays the disk and compares those. Members now send their evidence with their writer ids, and `AdoptionPolicy` ranks it: a cluster id, then
cuts, then equal counts. Disks that share a writer share their evidence, and their number counts for nothing. Equal counts suffice only after all members have
replied, and none with other writers has as much.

Cuts can match by coincidence too, and two such disks still adopted the id against a third member with the same or better evidence. Only a related member's
cluster id now ends the wait for all replies, and equal or better opposing evidence keeps the disks waiting.

**No fix is possible** if no member has evidence of its own. Of each write, the controllers of 0.3.0 stored only the shard, index, term, count, partitions and
time. Take two clusters whose only writes, A and B, agree in those and are unflushed, and replace all log disks of the first with the second's. That state equals the
first cluster's had it received B, and it must then open. `ShardProvenanceTest` is that case, and is an expected failure.

**Tests.** `ClusterIdentityTest.twoForeignLogDisksWithoutIdFilesDoNotConfirmEachOther`, `ForeignLogDisksTest`, `AdoptionPolicyTest`.

**Cost.** A log node without an id reads its log three times, once in its life. If no member of its shards has an id, it waits for all of them. Its own
disk is refused if most retained writes were void, or if it and the other members have only writes that were never sequenced; the message names the remedy.

**Later.** Release 0.6.0 [replaced this](../rollbacks-and-foreign-disks.md).
