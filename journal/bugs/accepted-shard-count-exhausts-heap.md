# An accepted shard count exhausted the heap

**Found by** the independent tester of the log (`accepted_shard_count_exhausts_heap`). `dev` accepted 14 shards, and ended with `OutOfMemoryError` under writes of 16 MB.

**Cause.** The 68 MiB for each shard assumed segments of 8 MiB. Ratis bounds its cache by the number of segments, each of which can end with an entry
of up to 32 MiB, and the shard's own cache always kept its last entry. The count also gave the shards the heap of the node's other roles.

**Fix.** An entry of over 4 MiB leaves the cache of Ratis once it is applied, and the shard's cache holds an oversized entry only by a soft
reference. The leader reads single entries for a lagging follower, because Ratis would load their whole segment again. A node with other roles gives
its shards half of its heap.

**Cost.** Large entries are read again from their file, and a lagging follower costs one read for each entry. `dev` accepts 6 shards.
A node with more shards than it now accepts keeps them, and logs a warning.

**Tests.** `EntryReaderTest.largeEntriesLeaveTheHeapAndStillReachAFollower`, `LogShardCapacityTest`.
