# `cluster up` killed a cluster with one lost segment

Found by the independent tester of the operator's tools. After 10 minutes it killed every node, although the other partitions served.

**Cause.** `LocalCluster` waited for `/readyz`, which needs every partition, with a fixed timeout.

**Fix.** The wait has no timeout. It still ends when a node exits, and prints warnings every 15 s. `cluster.json` appears only once the
brokers are ready. Cost: a script needs its own timeout.

**Test.** `OperatorCommandsTest` advances the clock by 11 minutes during the start. Since [readers load a partition without its lost
segments](k23-lost-segment-refuses-partition.md), the brokers become ready and `cluster.json` is written; `RepairModelTest` starts such a cluster.
