# An unreadable checkpoint kept every indexer from starting

**Found by** the developers as a lead, and confirmed by the independent tester of backups (`n79_unreadable_checkpoint_blocks_indexer`).

**Cause.** The check for rolled-back controllers read the newest checkpoint again without end, and only a running indexer replaces it. A repair also failed on
one unreadable checkpoint, although an older one or the backup could serve.

**Fix.** A checkpoint whose reads fail three more times, between successful reads of the store's marker, is skipped like a corrupt one. Its key is still compared: one above the
latest cut is a rollback, and one in a skip of the timestamps keeps the indexer waiting, with a message that names it. A repair tries the other checkpoints first.

**Cost.** As with a corrupt checkpoint, the store does not reveal controllers that were rolled back to a point between it and its predecessor, once their clock has passed its key.

**Test.** `StoreOwnershipTest.anUnreadableCheckpointStopsAnIndexerOnlyIfItsKeyIsAheadOfTheControllers`.
