# A copy from before an upgrade lost history segments

**Found** by an independent tester of the operator's tools, who copied the store of 0.4.0, upgraded, and restored the copy. The history segments
that 0.4.0 had written after the copy were lost, and with them the pinned snapshots.

**Cause.** Release 0.4.0 recorded the inputs of a merge only for its ordinary output.

**Fix.** The first entry after an upgrade gives each history segment the record of the ordinary output of its merge. The segments that preceded
that merge, against which patches are replayed, come from a walk from the manifest through the records.

That left the merges of 0.4.0 without an ordinary output, such as those of history segments, and partitions that have ever had damage. For them, `HistoryRebuild`
takes a catalog backup of the restored copy. Its segments and the log after it have every ended row, and those that no intact segment has replace all damaged history
segments in one edit. Garbage collection keeps earlier backups and their segments while a history segment is `repairing`.

**Cost.** That repair reads the whole partition. It needs the copy's `catalog-*`.

**In a partition with an accepted loss** it was not tried at first, because the rows that the loss removed would count as missing history. A backup from after the
partition's last loss lacks those rows, so it is now used: `AcceptedLossTest.completesACopyFromBeforeAnUpgradeInAPartitionWithALoss`.

**A backup from before the loss** is used too, if each damaged history segment has only other collections, or only rows that had ended by the last flush before the loss.
The loss changed none of those rows, and the rebuild keeps no others. The tests are `AcceptedLossTest.completesACopyFromBeforeAnUpgradeAndALossInAnotherCollection`
and `completesACopyFromBeforeAnUpgradeAndALossThatFollowsTheHistory`.

**Open.** A history segment of 0.4.0 with rows of the loss's collections that ended after the loss is still listed as lost. Release 0.4.0 then applied that loss too,
and recorded neither its segment nor `--older-documents`, so a replay could put removed documents into later snapshots. No fix was attempted for this rest.
`AcceptedLossTest.completesACopyFromBeforeAnUpgradeAndALossThatPrecedesTheHistory` is expected to fail.

**Test.** `HistoryRepairTest.completesACopyFromBeforeAnUpgrade`, `completesACopyFromBeforeAnUpgradeAfterAMergeThatLeftOnlyHistory` and
`completesACopyAfterAMergeOfHistorySegments`.
