# Garbage collection deleted parts of a restored copy as orphans

**Found by** the independent tester of the last fixes of the store, in the unreleased fix of [N27](n27-lost-segment-stops-erasure.md).

- `restored_copy_loses_recreated_collection`: a collection was created again, on another partition, after the catalog had forgotten its drop.
- `restored_copy_loses_first_dropped_collection`: the operator dropped one of two lost collections before recovering it, as the runbook allows.

**Cause.** Orphans were kept only in the partitions that the live catalog connects with the damage. A restored copy has collections that the catalog no longer knows.
[A first correction](restored-copy-loses-replaced-collection.md) added one such case, and missed these.

**Fix.** No orphan is deleted while any damage is recorded, as in 0.6.0. The selection by partition is deleted, with its test in `DamageHoldTest`.

**Cost.** The leftovers of failed tasks stay in every partition until the damage ends. Replaced objects of intact partitions are still deleted.

**Test.** `StoreFaultSimulationTest.aLostSegmentHoldsTheOrphansOfEveryPartition` failed without the fix.
