# Garbage collection deleted a restored copy's only version of a replaced collection

**Found by** the independent tester of the store, with `restored_copy_loses_replaced_collection`. After a copy of the store, a collection was replaced by one on another
partition. The copy was restored, the new collection was lost, and the indexer deleted the old one's objects as orphans.
The fix of [N27](n27-lost-segment-stops-erasure.md) had caused it.

**Cause.** `DamageHold` followed a damaged collection's id and the sources of its reindex, but not the earlier collections of its name.

**Fix.** Of an earlier checkpoint, it also holds the collections that had the damaged one's current or previous name. Orphans
[stay in all partitions](restored-copy-loses-recreated-collection.md), as in 0.6.0. I rejected selecting them by the checkpoints, because an operator may restore the checkpoint last.
The tester also saw in the code that a replay needs the reindex sources of all collections in its partition, so those are held too.

**Cost.** While a collection is damaged, no orphan is deleted. The replaced objects of other collections still are.

**Tests.** `DamageHoldTest`. `StoreFaultSimulationTest` now also requires the objects of predecessors and of reindex sources to stay.
