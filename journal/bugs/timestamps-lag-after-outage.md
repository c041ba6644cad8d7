# Timestamps fell behind Unix time with each controller outage

**Found by** the independent tester of the log.

**Symptom.** After all controllers were down for 90 s while other nodes ran, `commit_ts` stayed about 100 s behind.

**Cause.** A restarted controller continued from its last cut, and any surviving node forbade a skip to the wall clock.

**Fix.** Heartbeats carry the age of the node's latest cut, so the survivors measure the outage; see [the main
entry](clock-jump-after-controller-outage.md). A wrong wall clock still cannot move timestamps past what a survivor measured.

**Test.** `ClockFailoverTest.aClientMeasuresAnOutageOfAllControllers` and `anOutageIsSkippedIfTheOnlySurvivorMissedTheLatestCuts`.

**Cost.** Such an outage now counts against pins and `snapshot_retention`, as one that a controller survives always did.
