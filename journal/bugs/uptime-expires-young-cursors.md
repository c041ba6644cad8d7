# An earlier outage counted against cursors that were younger than it

**Found by** the independent tester of the catalog, from the code, and reproduced in process. After another leader had left 600 s out of the cursors' clock, a controller that measured an outage of 10 s
added 610 s, so cursors could expire early.

**Cause.** `UptimeClock` kept the largest offset ever between the timestamps and the uptime, with the skipped total of that moment. But the cursors' clock can fall behind the uptime at each new epoch.

**Fix.** It keeps the offset of the cursors' clock separately, and only from the latest epoch. The largest offset of the timestamps still bounds a restore.

**Cost.** The file is written once in each epoch. A controller that first sees an epoch in its replay measures none of the outage before that, so cursors live longer.

**Test.** `UptimeClockTest.anOutageThatAnotherLeaderLeftOutCountsAgainstNoLaterCursor`.
