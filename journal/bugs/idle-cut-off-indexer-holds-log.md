# An idle indexer without the store stopped the truncation of the log

**Found by** the independent tester of the restore fixes, before any release had it.

**Cause.** [The log now waits for inventories](recent-backup-after-backlog.md), which only the indexer of partition 0 repeated. Its empty
flushes need no store, so it was never replaced.

**Fix.** Every indexer with partitions repeats its inventory, at the cost of one listing for each. Garbage collection and
catalog backups [had the same dependency](idle-indexer-stops-garbage-collection.md).

**Test.** `StoreInventoryTest.anIndexerWithoutPartitionZeroRepeatsItsInventory`.
