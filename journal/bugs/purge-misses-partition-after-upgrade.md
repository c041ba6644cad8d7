# A purge rewrote the wrong partitions of a collection that release 0.5.0 had dropped

**Found by** the independent tester of backups (`purge_misses_partition_after_upgrade`). After the upgrade and `set-partitions`, the purge exited with 0 while
partition 0 kept the documents.

**Cause.** The drop's stored collection lacked the count at which its partitions wrap. Nothing compared the list of drops with the manifests, so a drop that one
erasure had missed was forgotten with its rows in place.

**Fix.** A drop takes the partition count of its creation when the state is loaded. Every erasure and purge also rewrites each partition in which a segment lists a
collection that is neither live nor among the recorded drops, which erases what release 0.6.0 has missed.

**Cost.** One pass over the manifests' collection ids for each erasure.

**Tests.** `ErasuresTest.purgeCoversTheWrappedPartitionsOfADropOfAnEarlierRelease` and `purgeCoversASegmentOfADropThatAnEarlierErasureMissed`.
