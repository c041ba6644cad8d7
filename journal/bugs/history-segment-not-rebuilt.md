# A history segment was not rebuilt from its rows and text

**Found.** The independent tester of the operator's tools deleted the `keyword` file of a pinned history segment. It was declared
lost.

**Cause.** `SegmentRepair` excluded history segments from that source, although the migration rebuilds them in the same way.

**Fix.** Every source applies to both kinds of segment; see [the main entry](restore-loses-merged-history.md).

**Test.** `HistoryRepairTest.rebuildsAnIndexFileOfAHistorySegment`.
