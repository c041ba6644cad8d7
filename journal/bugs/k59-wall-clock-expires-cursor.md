# A wrong wall clock at a full restart expired cursors

**Found by** the sequencer's author, as a known limit; the independent tester of faults under load showed it on real processes.

**Symptom.** All nodes restarted with a wall clock an hour ahead. A cursor of age 10 s got `cursor_expired`, while its snapshot was
readable.

**Cause.** Timestamps skipped to the wall clock. Pins and retentions ignored the skip, but a cursor's expiry was a timestamp.

**Fix.** A cursor's expiry is a timestamp less all skips, whose total each cut carries; see [the main
entry](clock-jump-after-controller-outage.md). The total starts at 0 with the upgrade, so earlier cursors keep their meaning.

**Test.** `SearchTest.skippedTimestampsDoNotCountAgainstACursor` and `ClockFailoverTest.aWrongWallClockAtAFullRestartIsNotRunningTime`.

**Cost.** Downtime of the whole cluster no longer counts against a cursor, because no process can tell it from a wrong clock. The
cursor keeps its snapshot.
