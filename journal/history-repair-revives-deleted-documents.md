# After an accepted loss, the repair of a history segment revived deleted documents

**Found by** the independent tester of the operator's tools.

**Symptom.** A merged segment lost its rows file, and the loss was accepted. A history segment from within its range was then repaired from the log,
and the documents that were live at its end came back.

**Cause.** A replay replaces all segments that overlap the range, and assumed that ordinary ones cover it. The loss had left a gap, so the replay added an ordinary segment.

**Fix.** A range from before a loss is replayed as a whole only if ordinary segments cover it. Otherwise the other sources apply, which write only ended rows for a history segment.

**Cost.** Such a history segment is listed as lost if it needs patches or versions whose preceding segments are gone.

**Test.** `AcceptedLossTest.repairOfAHistorySegmentWithinALostRangeRevivesNoDocument`.

**Not verified.** The tester derived the symptom from the code, and that test passes without the fix too. The tester's script passes, but its repair now uses
the segment's intact files, so nothing has exercised the new condition.
