# A repair ended pinned snapshots

**Found.** It was a stated limit of release 0.4.0. The independent tester of the operator's tools showed a pin and its cursor
expiring after a repair, with their history segment intact.

**Cause.** A rebuild from merge inputs removed all overlapping history segments and raised the partition's GC horizon. So did an accepted loss,
for all collections.

**Fix.** A repair changes no snapshot; see [the main entry](restore-loses-merged-history.md). For an accepted loss, the manifest records the
collections and the range of snapshots that it changes, and readers refuse only those. The range starts with the oldest rewritten segment, because a
scan also returns the client versions that the loss removes there. A loss that release 0.4.0 applied still ends all earlier snapshots.

**A restore after a loss** still ended all earlier snapshots of the partition, because the planner did not know which ended rows an output of the loss has.
They are those of its input, except in snapshots that the loss has ended, so the output now inherits its input's plan. History segments from before a loss are
rebuilt too. Only if ended rows have no source are the live rows rebuilt alone, which ends the snapshots from that segment's start until the loss. The tests are
`AcceptedLossTest.keepsAnUnaffectedSnapshotThroughARestoreAfterALoss` and `keepsTheSnapshotsOfAnotherCollectionThroughARestoreAfterALoss`.

**Open.** That rebuild without the ended rows needs no acceptance, and also ends snapshots of collections that the loss did not change.
`AcceptedLossTest.repairEndsNoSnapshotWhoseEndedRowsHaveNoSource` is expected to fail. Its history segment is a merge of inputs from before and after a loss,
and the restored copy lacks a file of the earlier one. Listing the segment as lost was not tried: its later snapshots, which the repair keeps, would be refused too.

**Test.** `HistoryRepairTest.keepsTheHistorySegmentOfARebuiltMerge`, `AcceptedLossTest.endsOnlyTheSnapshotsThatTheLossChanges` and
`LostSegmentTest.refusesOnlyTheSnapshotsThatAnAcceptedLossHasEnded`.
