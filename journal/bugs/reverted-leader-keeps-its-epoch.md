# A leader that was reverted with its memory kept its epoch

**Found by** the independent tester of the catalog, from the code, and reproduced in process. A virtual machine that returns to a copy with its memory goes on in the same process and term. Cursors and
feed positions of the abandoned history had the same epoch id, and passed. So did bare timestamps within the [skip](dev-timestamps-lag-after-suspend.md) that followed.

**Cause.** Only a new term started an epoch, and only an epoch's skip refused timestamps.

**Fix.** The leader also starts an epoch with every skip, and when its wall clock steps forward by over a second, at most once a minute. That step is the machine's only sign of the reversion.

**What remains.** Until the wall clock is corrected, the process has the same inputs as in the abandoned history, and repeats its epoch. A bare timestamp is refused only if it lies in a
skip, which takes a lag of a minute, and starts 10 s after the step.

**Cost.** A skip after a suspension now refuses a `commit_deadline_ts` as `min_ts`, as the skip of a restart does. The new epochs count towards the 1,024 that are kept. The entry has the
new field `starts_epoch`, so earlier entries replay unchanged.

**Tests.** `ClockFailoverTest.aRevertedLeaderStartsAnEpochWhenItsWallClockSteps`, `aSkipWithinATermRefusesItsTimestamps` and `aWallClockThatStepsAllTheTimeStartsOneEpochAMinute`.
