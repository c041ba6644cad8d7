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

**That rebuild without the ended rows** needed no acceptance, and ended the snapshots of all collections. The history segment is now listed as lost, so an operator
can still supply its source. An acceptance then keeps its snapshots after the earlier loss, and ends only those of its own collections. The cost is that all
its snapshots are refused until then. The test is `AcceptedLossTest.repairEndsNoSnapshotWhoseEndedRowsHaveNoSource`.

**An ordinary segment** still had that fallback without an acceptance. It succeeded if a source appeared between the exact rebuild and the fallback, as while an operator
copies objects into the store. Ordinary segments now follow the same rule, and the next attempt rebuilds them exactly. The test is
`AcceptedLossTest.repairOfAnOrdinarySegmentThatSpansALossEndsNoSnapshot`.

**Test.** `HistoryRepairTest.keepsTheHistorySegmentOfARebuiltMerge`, `AcceptedLossTest.endsOnlyTheSnapshotsThatTheLossChanges` and
`LostSegmentTest.refusesOnlyTheSnapshotsThatAnAcceptedLossHasEnded`.
