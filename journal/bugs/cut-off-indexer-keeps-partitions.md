# An indexer that could not flush kept its partitions

**Found by** the independent tester of faults. An indexer lost only the object store, or only the log. Its partitions stopped flushing, and once
their deltas were full, writes got `overloaded`, while a second indexer ran.

**Cause.** The controller counted every indexer that sent heartbeats as caught up.

**Fix.** `FlushMonitor` puts a state in each heartbeat.

| State | When | The planner |
|---|---|---|
| Stalled | A flush has kept failing for `replica_timeout`, or has been due that long without a running flush that makes progress | Moves its partitions to ready indexers |
| Degraded | A flush has failed or is a fifth of that time late; after a stall, until a probe succeeds and a backoff ends | Leaves its partitions, and adds only those of a dead indexer |
| Ready | Otherwise | |

Progress is CPU time of the task threads. It tells a long flush or a slow upload from one that is blocked, whatever it waits for. Time is cluster
time without its jumps, so a paused process or controller expires nothing. Partitions that wait for a repair, and paused indexing, do not count.

The probe writes a file, uploads and deletes it, and reads the latest write from the log. It runs only after a stall. The backoff starts at
`replica_timeout` and doubles up to 64 times that while stalls recur, for causes that the probe misses.

In an outage of the whole store, an indexer stays degraded from its first stall until the store is back. A partition can therefore move only to an
indexer that has not yet noticed the outage, and to each at most once. A move was already safe: it aborts the old indexer's attempt.

**Rejected.** A timeout on `flushed_ts` in the controller cannot tell a long flush from a blocked one, and would restart it for ever. A timer in place
of the probe would return partitions to a broken indexer every minute.

**Tests.** `FlushMonitorTest`, with a flush that computes for ten minutes of cluster time, and `PlacementPlannerTest`, with an outage of the store.

**Cost.** An indexer whose first listing of the store, or one read of the log, takes longer than `flush_interval` plus `replica_timeout` also loses
its partitions. An interrupted probe can leave the one-byte object `indexer-probe`. Only flushes are monitored, not merges or repairs.
