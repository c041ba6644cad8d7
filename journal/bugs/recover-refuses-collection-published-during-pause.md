# A collection that was published during a pause could not be recovered

**Found by** the independent tester of the operator's tools, with `recover_refuses_collection_published_during_pause`. Indexing was paused, a collection was
reindexed, and the cluster was lost some minutes later. No form of `recover` restored that collection from the store.

**Cause.** A checkpoint can restore a collection only once its partitions have flushed its publication, and the checkpoints from before the publication expire.

**Fix.** A pause yields to a publication after one flush interval, until the partitions have flushed it (`PublicationFlush`). I rejected holding the last earlier
checkpoint: during a pause, it would hold erased segments for good. A partition that damage blocks already keeps the checkpoints from before that damage.

**Cost.** A publication during a pause causes a flush of all partitions. A backlog that outlasts the held checkpoints still leaves the gap until it is flushed.

**Test.** `IndexerTest.flushesAPublicationWhilePaused`.
