# A collection that was published during a pause could not be recovered

**Found by** the independent tester of the operator's tools, with `recover_refuses_collection_published_during_pause`. Indexing was paused, a collection was
reindexed, and the cluster was lost some minutes later. No form of `recover` restored that collection from the store.

**Cause.** A checkpoint can restore a collection only once its partitions have flushed its publication, and the checkpoints from before the publication expire.

**Fix.** A pause yields to a publication after one flush interval, until the partitions have flushed it (`PublicationFlush`). A partition that damage blocks already keeps the checkpoints from before that damage.

That left the gap during a flush backlog. Holding the last earlier checkpoint had been rejected, because a pause would hold erased segments for good, but a pause now yields.
`PublicationHold` therefore keeps it until the newest checkpoint has flushed the publication, and follows earlier unflushed publications of that name.

A store on a low disk held none at first, since the flushes may be waiting for that space. A disk is low long before flushes stop, so the hold now ends only if the oldest flush has also stood still for the copy hold plus a minute.
By then, nothing else that garbage collection could free remains.

**Open while flushes are stalled on a low disk.** A disk that cannot hold both the predecessor and the flush of its successor has no state with a restorable collection between the two. With the hold, the flushes would wait for good,
the log's disks would fill, and no drop would free space. Without it, the replicated log still has every write, and only the loss of the whole cluster in that window costs the collection.
A stall with another cause, such as a stopped second indexer, ends the hold too: the collecting indexer does not know why another's flush waits, and a threshold of free space is no proof, because a flush's size follows the indexer's own disk.
`CheckpointWriterTest.aCollectionThatIsPublishedDuringABacklogStaysRecoverableOnALowDisk` is expected to fail.

**Cost.** A publication during a pause causes a flush of all partitions. During a backlog, the store keeps one more checkpoint with its segments for each publication. Flushes on a full disk can wait a minute longer.

**Tests.** `IndexerTest.flushesAPublicationWhilePaused`, `CheckpointWriterTest.keepsACheckpointFromBeforeAPublicationThatIsNotFlushed` and `aCollectionThatIsPublishedDuringAShrinkingBacklogStaysRecoverableOnALowDisk`.
