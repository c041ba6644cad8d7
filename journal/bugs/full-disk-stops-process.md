# A leader's failed append on a full disk stopped the process

**Found by** the independent tester of the log (`full_disk_stops_process`): `SegmentedRaftLog is expected to be opened but it is CLOSED`, and exit status 1.

**Cause.** Ratis closes its log after a failed write, and the supervisor closes the member up to 200 ms later. A thread of the leader
read the log in between, and any uncaught exception stops the process.

**Fix.** Each member has a thread group, which ignores a runtime exception of Ratis's own threads once the member awaits its restart or
is closed. A read or a purge of the closed log now fails with an `IOException`; the controller's compactor caught nothing else.

**Cost.** None.

**Test.** `FullDiskRecoveryTest.leaderThreadsThatFailOnTheClosedLogStopNoProcess`.
