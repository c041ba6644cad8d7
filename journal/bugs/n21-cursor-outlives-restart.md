# A cursor outlived its TTL by the downtime of the controllers

**Found by** the independent tester of the answers (`n21_cursor_outlives_restart`). A cursor of 15 s still worked at the age of 34 s, after a restart of `dev`.

**Cause.** Only the wall clock showed the outage, so it was a skip, which counts against nothing.

**Fix.** Each controller stores the boot id and the offset between the timestamps and the machine's uptime in the file `controller-uptime`. A leader that skips adds the outage
that its uptime proves to the cursors' clock. Pins and retentions still ignore it, because a feed consumer should find its changes after a stop.

**What remains.** After a reboot, and on a system without `/proc`, only the wall clock knows the outage, and trusting it would bring back
[early expiry](k59-wall-clock-expires-cursor.md). The late page is at the right snapshot.

**Cost.** One read of `/proc/uptime` a second, and a small file without fsync.

**Tests.** `ClockFailoverTest.cursorsAgeByTheMeasuredPartOfAnOutageAndRetentionsByNone`, `UptimeClockTest`.
