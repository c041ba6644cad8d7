# A repair ended pinned snapshots

**Found.** It was a stated limit of release 0.4.0. The independent tester of the operator's tools showed a pin and its cursor
expiring after a repair, with their history segment intact.

**Cause.** A rebuild from merge inputs removed all overlapping history segments and raised the partition's GC horizon.

**Fix.** A repair changes no snapshot; see [the main entry](restore-loses-merged-history.md). The accepted loss of a history
segment ends only the snapshots before its `expires_ts`.

**Test.** `HistoryRepairTest.keepsTheHistorySegmentOfARebuiltMerge`.
