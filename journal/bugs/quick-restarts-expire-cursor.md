# The second quick restart expired cursors early

**Found by** the independent tester of faults under load.

**Symptom.** After two full restarts of 30 s each, a cursor with a lifetime of 90 s expired at 62 s.

**Cause.** A lag of under a minute is left in place. The second restart skipped both, and the cursor's expiry counted the skip.

**Fix.** No skip counts against a cursor; see [the entry on wall clocks](k59-wall-clock-expires-cursor.md).

**Test.** `SearchTest.skippedTimestampsDoNotCountAgainstACursor`.

**Cost.** See that entry.
