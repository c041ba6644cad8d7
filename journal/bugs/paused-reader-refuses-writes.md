# A paused reader's last report of a full delta refused writes

**Found by** the independent tester of faults. Writes got `overloaded` until 19 s after the delta had been flushed.

**Cause.** `PartitionReplicas.isOverloaded` used the report of a silent replica until its stream closed.

**Fix.** Only responsive replicas count; see also [the reader without a store](reader-without-store-refuses-writes.md).

**Test.** `ReaderPoolTest`.

**Cost.** While all replicas of a lane are silent, that lane refuses no write, as when they are dead.
