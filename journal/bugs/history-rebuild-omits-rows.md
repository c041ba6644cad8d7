# A history segment that was rebuilt from a catalog backup lacked rows

**Found** by a developer who read [that repair](restore-across-upgrade-loses-history.md), and reproduced with an indexer in a test.

**Symptom.** After the restore of a copy from before an upgrade, the repair reported success, but the partition had 42,000 of its 46,400 rows.
Earlier snapshots need the missing rows.

**Cause.** The rebuild omits a row that another segment has, and asked only whether that segment has a row of the key that is visible at the commit timestamp.
An older segment does not record that a newer one has ended its rows, so an earlier version of the document counted.

**Fix.** `LineageRebuild` compares the commit timestamps. It has no cost.

**Test.** `HistoryRepairTest.rebuildsTheHistoryOfDocumentsThatHaveAnEarlierRowInAnOlderSegment`.
