# A partition of two stalled indexers never moved to a working one

**Found by** the independent tester of the core. Both indexers had full disks, and one was paused for a while. A third then got only half of
the partitions, and writes got `overloaded`.

**Cause.** During the pause, the other indexer was added as a replacement. Afterwards the partition had twice its replica count on live nodes,
which is the bound that keeps an overload from spreading to every reader.

**Fix.** That bound no longer counts replicas on nodes that report a failure of their own. This also covers readers that cannot download.
Such a node still receives nothing from a live one, so an outage of the whole store moves nothing back and forth.

**Cost.** In such an outage, readers that have not yet noticed it can raise a partition above twice its replica count until it ends.

**Tests.** `PlacementPlannerTest.partitionOfTwoStalledIndexersMovesToAThird` and `partitionOfFourStalledReadersMovesToWorkingOnes`.
