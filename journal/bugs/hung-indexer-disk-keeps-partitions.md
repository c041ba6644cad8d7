# An indexer with a hung disk kept its partitions

**Found by** the independent tester of the core. With the data disk of one of two indexers frozen, its partition was not flushed after 35 s.

**Cause and fix** are those of [the cut-off indexer](cut-off-indexer-keeps-partitions.md). No operation fails here, and the coordinator's thread can
block too, so the heartbeat computes the state itself.

**Test.** `FlushMonitorTest.blockedFlushStalls`.
