# A log node was ready before its shards were open

**Found by** the independent tester of the deployment files (`ready_before_log_shards_open`). With 720 MiB of log, `/readyz` succeeded while only the
controller's member existed, so Kubernetes could stop a second log pod.

**Cause.** Readiness checked the members that were open, and shards open in the background.

**Fix.** It also needs a member of every shard that the view assigns to the node. A member that is closed while it waits for disk space was
missing from the report in the same way, and is now reported as not live.

**Cost.** None.

**Tests.** `NodeHealthTest.logNodeIsNotReadyBeforeItsShardsAreOpen`, `FullDiskRecoveryTest.memberThatCannotOpenIsReportedAsNotLive`.
