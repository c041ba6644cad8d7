# Six log nodes put both shards on three

Found by the independent tester of faults. Three log nodes of `cluster up --log-nodes 6` stayed unused.

**Cause.** The controller placed the shards before those nodes had registered.

**Fix.** A new cluster waits for `initial_log_node_count` nodes, which `cluster up` sets. A longer delay would only have made the race
rarer.

**Test.** `OperatorCommandsTest`.
