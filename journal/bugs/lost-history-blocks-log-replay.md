# Writes to a load with lost history were not repaired from the log

**Status: open** (`lost_history_blocks_log_replay`).

**Found by** the independent tester of the repair's fixes. A partial repair had the current rows of a load that had [lost a history segment](lost-history-excludes-intact-collection.md). The collection accepted a patch,
and the segment of that flush was lost. The next partial repair excluded the collection wholly, although the substitutes and the log had every current row. It was listed as lost, and a salvage had 0 of 1,500 documents.

**Cause.** `SegmentRepair` used no substitutes as a base for a collection while any of its `lost_history` was unexpired.

**Test.** `StoreFaultSimulationTest.theLogRepairsLaterWritesToALoadWithLostHistory`.
