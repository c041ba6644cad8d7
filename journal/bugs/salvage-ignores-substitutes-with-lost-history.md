# A salvage returned nothing of a collection that the cluster served from substitutes

**Status: fixed** (`salvage_ignores_substitutes_with_lost_history`).

**Found by** the independent tester of the store's fixes. A load had [lost only a history segment](lost-history-excludes-intact-collection.md), so a partial repair had its current rows. Then its own segment was lost.
Scans returned all 1,500 documents, but writes were refused, the collection was listed as lost, and a salvage had no document.

**Cause.** Only readers and flushes knew `lost_history`. All other code took the collection as absent from the substitutes. The test for this fix showed a worse effect: a later partial repair discarded those substitutes, the only copy.

**Fix.** One private rule, `PartialRepairs.hasSnapshots`, now decides for all users:

- A recovery or a salvage reads the substitutes if the collection's own segment is damaged and theirs has its rows file. A snapshot that needs the lost history counts as damaged, and a salvage moves to the last flush. `backup` calls a collection incomplete by the same selection.
- The write gate and the list of losses follow the readers.
- A later partial repair keeps the earlier one as superseded if only that has the collection's current rows.
- Once the lost history has expired, the substitutes are a base for a replay of the collection, which ends its exclusion.

A lead of the same tester is fixed too: a salvage that had read a segment as `repairing` missed a partial repair that was not yet in a checkpoint. It now sees that the cluster lists the segment without the collection.

**Not changed.** The choice follows recorded damage. If the cluster stopped before it recorded the loss of the collection's own segment, a salvage reads that segment and reports its range as lost.
The replay of a reindex's source still reads an excluded collection's own segments.

**Cost.** One more replay after the history expires. No format changes, and only entries with `lost_history` apply differently.

**Tests.** `RecoverySourceTest.readsTheSubstitutesOfACollectionWithLostHistory`, `StoreFaultSimulationTest.substitutesWithLostHistoryRepairTheLoadOnceThatHasExpired`,
`LostSegmentWriteTest.aPartialRepairOpensAllButTheExcludedCollections` and `OmittedSegmentTest.aPartialRepairCountsBeforeItsCheckpoint`. The change of `backup` has no test of its own.
