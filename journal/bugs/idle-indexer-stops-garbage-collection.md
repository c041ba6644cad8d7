# An idle indexer without the store stopped garbage collection and catalog backups

**Found by** the independent tester of the restore fixes, as a lead.

**Symptom.** The indexer of partition 0 could not reach the store. Other indexers kept flushing, but no backup named their segments, so `recover` would have lost them.

**Cause.** Only that indexer did both jobs. Its empty flushes need no store, so it was never replaced.

**Fix.** Every other indexer lists the backups, and does both jobs while the newest is 30 s old or its own. This needs no report from the first indexer,
so it also covers a hung mount and a missing permission. Concurrent collectors were already safe.

**Test.** `GarbageCollectorTest.anotherIndexerTakesOverWhileNoCatalogBackupArrives`.

**Cost.** One small listing every 5 s on each further indexer. Backups pause for up to 35 s at a takeover.
