# A cursor outlived its 20 s by 4.5 s

Seen once, across a restart of all controllers. The cause below comes from reading the code; the run was not repeated.

A restarted leader learns the outage's duration from a surviving node's heartbeat. It waits for one only if the wall clock is over a minute ahead
(`ClusterClock.isUnboundedSkip`). After a shorter outage its first cut can precede every heartbeat. The outage is then a skip, which counts against no cursor, and
no retention either, so the cursor's pages stay right.

| Option | Why not |
|---|---|
| Wait up to 1.5 s for a heartbeat before any skip | It delays the first cut of every quick full restart, only to refuse a right answer sooner. |
| A broker never sets its running time back | A broker that started later would issue cursors that the others expire early. |

docs/search.md now states the limit.
