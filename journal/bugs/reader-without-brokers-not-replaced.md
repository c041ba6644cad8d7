# A reader that no broker could reach was not replaced

**Found by** the independent tester of faults. The partition stayed under-replicated beside an idle spare, so the death of the other replica stopped
searches.

**Cause.** The controller used only the reader's own heartbeat.

**Fix.** A broker's heartbeat lists the readers that answer it. A replica that no broker lists counts as behind, and is replaced after
`replica_timeout`. It also completes no move, so no working replica is released for it. A broker that reaches fewer than half of the readers is
ignored: the fault is probably its own, and it would otherwise have every replica replaced.

**Tests.** `PlacementPlannerTest` and `ReaderPoolTest`.

**Cost.** Brokers connect only to assigned readers, so the planner retries a cut-off reader about once a minute, as it does a slow one, with downloads
that it then discards. Readers are not replaced if more than half of them are cut off at once.
