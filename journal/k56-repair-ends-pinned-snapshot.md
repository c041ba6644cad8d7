# A repair ended pinned snapshots

**Found.** It was a stated limit of release 0.4.0. The independent tester of the operator's tools showed a pin and its cursor
expiring after a repair, with their history segment intact.

**Cause.** A rebuild from merge inputs removed all overlapping history segments and raised the partition's GC horizon. So did an accepted loss,
for all collections.

**Fix.** A repair changes no snapshot; see [the main entry](restore-loses-merged-history.md). For an accepted loss, the manifest records the
collections and the range of snapshots that it changes, and readers refuse only those. The range starts with the oldest rewritten segment, because a
scan also returns the client versions that the loss removes there. A loss that release 0.4.0 applied still ends all earlier snapshots.

**What remains.** The records of a loss describe only live rows. If the partition later needs a rebuild from merge inputs, as after a restore,
all its snapshots before the loss get `snapshot_expired`.

**Test.** `HistoryRepairTest.keepsTheHistorySegmentOfARebuiltMerge`, `AcceptedLossTest.endsOnlyTheSnapshotsThatTheLossChanges` and
`LostSegmentTest.refusesOnlyTheSnapshotsThatAnAcceptedLossHasEnded`.
