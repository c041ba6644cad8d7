# Audit of swallowed failures and unbounded waits

**Found by** a review of 0.6.0, which named five places. I searched the main source of the nodes and the commands for debug-level logging, discarded futures, ignored
`IOException`s and waits without a timeout, and read the matches on the nodes' paths. Of the commands I read only the timers.

## Changed

| Place | Fault | Now | Test |
|---|---|---|---|
| `UnassignedCacheCleaner` | It discarded its task's failure, and retried every 100 ms. A purge waits for these caches. | It warns, and retries after 2 s. | `UnassignedCacheCleanerTest`, for the delay |
| `SystemScheduler` | An `Error` of the query timer stayed in a discarded future. Its queries then never timed out. | It stops the node. | `SystemSchedulerTest` |
| `EventLoop` | It logged an `Error` and went on, with whatever state the task had left. | It stops the node. | `EventLoopTest` |
| `LogRangeReader` | A failed subscription threw `UncheckedExecutionException`, as `ControllerCalls` once did. | It throws `IOException`. | `LogRangeReaderTest` |
| A proposal of a cut, the comparison of the store with the controllers, the indexer's probe, the listing of checkpoints, the disk reserve, the check of the lock file | A persistent failure was logged at debug level only. | Each warns at most once a minute. | None |

**Cost.** A change of the controllers' leader can log one more warning. An `Error` on those threads now costs a restart.

## Left as they are

| Place | Why |
|---|---|
| The callers of `ControllerCalls.awaitResult` | It throws `IOException` for a refusal and a timeout. Every caller declares or catches that. A repair takes it for a missing source only if its root cause is a damaged object or a compacted log. |
| `LogRangeReader.readRange` has no timeout | It waits only while a log shard is unreadable, says so, and then continues. No flush could run meanwhile, and a timeout would discard a repair's work. |
| Waits for the controller in `UnusedShardCleaner` and `RollbackGuard` | The controller's client expires every request. |
| `WriteService.appendRecord`, `BatchRunner`, `UsageCollector`, `ClusterHandshake` | The awaited calls have their own deadlines. |
| Waits for a client's socket | `ConnectionMonitor` closes a stalled connection. |
| `ShardEraser`'s padding, `ConfigurationChanger.stepDown` | The next check repeats a failed attempt. |
| `UptimeClock` | Without its file a cursor can outlive its TTL by an outage, which is a known issue. |
| `SnapshotInstaller` waits for the reload without a timeout | Not examined further. |
| The timers of `RenewedPin` and `ProgressReporter` end at an unexpected exception | The command then fails when its snapshot expires, or prints no progress. |
| `PendingQuery` waits without a timeout | Its scatter ends every query at its deadline, also after an exception in the dispatch, which the scatter's executor catches and logs. Only the encoding of a batch precedes the scatter. |
