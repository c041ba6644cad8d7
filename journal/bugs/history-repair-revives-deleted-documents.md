# After an accepted loss, the repair of a history segment revived deleted documents

**Found by** the independent tester of the operator's tools.

**Symptom.** A merged segment lost its rows file, and the loss was accepted. A history segment from within its range was then repaired from the log,
and the documents that were live at its end came back.

**Cause.** A replay replaces all segments that overlap the range, and assumed that ordinary ones cover it. The loss had left a gap, so the replay added an ordinary segment.

**Fix.** A range that starts before the end of a lost segment is never replayed as a whole. The other sources apply, which write only ended rows for a history segment.

**First attempt.** Such a range was still replayed if ordinary segments covered it. That fixed this symptom, but would have undone the loss in an older segment
once [a compacted range could be lost](compacted-log-blocks-repair.md).

**Cost.** Such a history segment is listed as lost if it needs patches or versions whose preceding segments are gone.

**Test.** `AcceptedLossTest.replayOfAHistorySegmentWithinALostRangeRevivesNoDocument`, which fails without the fix. The tester derived the symptom from the code,
and it was not shown on separate processes.
