# A collection that was published during a pause could not be recovered

**Found by** the independent tester of the operator's tools, with `recover_refuses_collection_published_during_pause`. Indexing was paused, a collection was
reindexed, and the cluster was lost some minutes later. No form of `recover` restored that collection from the store.

**Cause.** A checkpoint can restore a collection only once its partitions have flushed its publication, and the checkpoints from before the publication expire.

**Fix.** A pause yields to a publication after one flush interval, until the partitions have flushed it (`PublicationFlush`). A partition that damage blocks already keeps the checkpoints from before that damage.

That left the gap during a flush backlog. Holding the last earlier checkpoint had been rejected, because a pause would hold erased segments for good, but a pause now yields.
`PublicationHold` therefore keeps it until the newest checkpoint has flushed the publication, and follows earlier unflushed publications of that name. A store on a low disk
holds none, since the flushes may be waiting for that space.

**Open on a low disk.** With the hold, the flushes that end it could wait for good for the space that it occupies, and the log's disks would fill. Refusing publications on a low disk would miss a disk that runs low afterwards.
Neither was built. `CheckpointWriterTest.aCollectionThatIsPublishedDuringABacklogStaysRecoverableOnALowDisk` is expected to fail.

**Cost.** A publication during a pause causes a flush of all partitions. During a backlog, the store keeps one more checkpoint with its segments for each publication.

**Tests.** `IndexerTest.flushesAPublicationWhilePaused`, `CheckpointWriterTest.keepsACheckpointFromBeforeAPublicationThatIsNotFlushed`.
