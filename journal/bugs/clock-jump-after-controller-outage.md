# A leader change expired new pins, cursors and changes

**Found by** the independent tester of faults under load.

**Symptom.** Two controllers were down for 45 s, and one of them then led. When the third led later, timestamps advanced by over 50 s
in 4 s, and a pin, a cursor and changes of that age expired.

**Cause.** Each member kept the largest offset between the timestamps and its monotonic clock that it had ever seen. The restarted
leader left the outage out. The survivor added it back later, and the state took that step for elapsed time. Related:
[drift](controller-clock-drift.md), [lagging timestamps](timestamps-lag-after-outage.md), and cursors after
[quick restarts](quick-restarts-expire-cursor.md) or [a wrong wall clock](k59-wall-clock-expires-cursor.md).

**Fix.** Timestamps advance in two ways, and each cut carries the total of the second.

| Advance | Source | Counts for pins, cursors and retentions |
|---|---|---|
| Elapsed time | A monotonic clock, since a cut of the last 2 s of the latest term. A new leader also uses the age of such a cut in a heartbeat, up to its own wall clock. | Yes |
| Skip | The wall clock, if it is over a minute ahead when a leadership begins. If a process survived, its monotonic clock bounds the skip. | No |

Time that one leader left out can therefore return only as a skip.

**Rejected.** Using only the last cut: a new leader applies it when it is elected, so each failover would lose its duration. Treating
each leader change as a skip: cursors would outlive their expiry by every outage, even where a node measured it.

**Test.** `ClockFailoverTest`. With the old rules put back, 7 of its 8 cases failed; a term of 1 s counted as 46 s.

**Cost.** One more integer in each heartbeat, and in each cut after the first skip.
