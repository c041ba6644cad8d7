# `wait-healthy` ignored the low disk of a drained log node

**Found by** the independent tester of the runbooks, who read the code, and reproduced in a module test.

**Cause.** It skipped every drained node. A drain only moves partitions, so a node that is also a controller or a log member still counts for a majority.

**Fix.** It checks such a node while that is alive. The state of the Raft groups already shows a stopped member.

**Cost.** None was found.

**Test.** `ClusterHealthTest.reportsTheLowDiskOfADrainedNodeOnlyIfItIsARaftMember`.
