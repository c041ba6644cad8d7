# A restarted controller reported a cluster with a dead node as healthy

**Found by** the independent tester of the runbooks (`restart_forgets_dead_node`). A dead indexer whose partitions had moved left the status, `wait-healthy` and the metrics.

**Cause.** The status listed the assigned nodes and those whose heartbeats this process had received.

**Fix.** It also lists the [replicated nodes](purge-misses-paused-duplicate.md), until they are drained or one controller process has missed them for an hour.

**Cost.** A node that is removed while all controllers are stopped must be drained too, or `wait-healthy` fails for an hour.

**Test.** `ControllerMemberTest.statusListsADeadNodeWithoutWorkForAnHourAfterARestart`.
