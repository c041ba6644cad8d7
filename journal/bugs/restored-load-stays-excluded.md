# A collection whose lost segment had returned accepted writes and refused all reads

**Status: open** (`restored_load_stays_excluded`).

**Found by** the independent tester of the repair's fixes. Two segments with one load each were lost, so a partial repair excluded both loads. The operator restored the first segment.
Its collection left the list of losses and acknowledged writes, but every read returned 503 and named the other segment. No data is lost.

**Cause.** The partial repair stayed, because it still covered the second segment, and readers refuse each collection that it excludes. `SegmentRepair.isPermitted` rejected every better
partial repair, because the remaining lost segment had no collection that it would repair.

**Test.** `StoreFaultSimulationTest.aLoadWhoseSegmentReturnsIsNoLongerExcluded`.
