# Writes to a load with lost history were not repaired from the log

**Status: fixed** (`lost_history_blocks_log_replay`).

**Found by** the independent tester of the repair's fixes. A partial repair had the current rows of a load that had [lost a history segment](lost-history-excludes-intact-collection.md). The collection accepted a patch,
and the segment of that flush was lost. The next partial repair excluded the collection wholly, although the substitutes and the log had every current row. It was listed as lost, and a salvage had 0 of 1,500 documents.

**Cause.** `SegmentRepair` used no substitutes as a base for a collection while any of its `lost_history` was unexpired.

**Fix.** If the collection's own ordinary segment is lost, a partial repair replays it from a base that has all ordinary substitutes, and keeps its ranges of `lost_history`. If that replay lacks an
object, the base is tried again without the collection, so that the others are still repaired. [`ExclusionCost`](restored-load-stays-excluded.md) prefers the repair that has the current rows.

**Cost.** At most one more replay for each base with lost history, in each pass over the bases. No format changes.

**Not changed.** If the lost history segment returns while the later segment stays lost, its snapshots stay refused until they expire.

**Test.** `StoreFaultSimulationTest.theLogRepairsLaterWritesToALoadWithLostHistory`, whose model checks each snapshot that the substitutes serve.
