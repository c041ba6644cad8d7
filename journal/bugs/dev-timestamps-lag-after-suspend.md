# Timestamps lagged by a whole suspension

**Found by** the independent tester of the log (`dev_timestamps_lag_after_suspend`). After the wall clock had advanced by 8 hours without the monotonic one, every
`commit_ts` of `dev` was 8 hours behind until a restart.

**Cause.** Only a new leader compared the timestamps with its wall clock, and a surviving process's monotonic clock bounded even that skip.

**Fix.** Heartbeats carry the wall clock. A running leader skips once its own and a majority's have been over a minute ahead for 10 s, and only as far as that majority.

**Rejected.** Linux's uptime alone: it shows a laptop's suspension, but not that of a virtual machine, nor one on macOS.

**Cost.** A wrong wall clock on a sole controller, or on most, now moves the timestamps without a restart. That [expires nothing](skip-expires-hidden-collection.md), but writes in flight
miss their deadline and are refused.

**Tests.** `ClockFailoverTest.aSoleLeaderSkipsASuspensionButNotABrieflyWrongWallClock`, `ClockFailoverTest.aLeaderSkipsOnlyAsFarAsAMajorityOfTheWallClocks`.
