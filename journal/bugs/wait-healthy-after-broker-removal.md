# `wait-healthy` waited for a removed broker

Found by the independent tester of the operator's tools. It timed out, and `drain` refused the broker.

**Cause.** Only drained nodes are ignored, and only readers and indexers could be drained.

**Fix.** `drain` accepts brokers. A silent broker that is not drained still counts, because it may be restarting.

**Test.** `OperatorCommandsTest`.
