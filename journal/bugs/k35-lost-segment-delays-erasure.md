# A lost segment delays the erasure of other partitions (open)

**Found.** It was a stated limit of release 0.4.0.

**Cause.** All partitions share the log, and it is truncated only as a prefix. A lost segment holds it for an hour, so that a copy
of the store can be completed. It holds it until the loss is resolved if the log has some of its records, or versioned writes that
cannot be flushed without it. A reader that could not load the partition also never confirmed a cleanup.

**Fix.** Partial. [Readers and the flushes of other collections go on](k23-lost-segment-refuses-partition.md), which removes two
waits without a bound. The holds of the log remain: releasing them would discard the only copy of acknowledged writes. Ending them
needs a log that is truncated for each partition, or a copy of the held records in the store.

Such a copy was considered and not built. It would be the only one of acknowledged writes, in a store that has just lost an object. Readers,
flushes and repairs would have to read it in place of the log, and inventories, restores and erasures would have to cover it.

**Extent.** On real processes with a lost segment and `max_erasure_delay=30s`, text that was deleted in another partition was only in the three log
nodes' files 35 s later. A Raft log file mixes all partitions, so a hold for each partition in the controller alone would erase nothing.

**Test.** `DamageRecordsTest.aLostSegmentHoldsNoRecordOfAnotherPartition` is expected to fail.
