# With slow fsyncs, a failover of the controllers takes over 2 s

`n56_failover_on_slow_disks`. **Found by** the independent tester of the log. With fsyncs of 200 ms, writes resume 2.7 s or more after the loss of the controllers' leader.

**Cause.** The election and the first cut wait for a chain of fsyncs, 13 by a count in the code.

**Open.** No fix was tried. By that count, the report's suggestion saves 4 of them, which leaves about 2.2 s.

**Test.** `StorageSyncTest.failoverFitsTwoSecondsOnSlowDisks` is expected to fail.
