# A stopped spare log node blocked `wait-healthy` for good

**Found by** the independent tester of the clients (`stopped_spare_log_node_blocks_health`). A `log` node that had joined no group was stopped. `drain` refused it, and it stayed in the status as dead.

**Cause.** The status kept every node with the role `log` or `controller`, as if it were a member, and omitted only those that had been replaced.

**Fix.** It also omits a dead node that has only those roles and is in no group.

**Cost.** No alert reports the death of such a spare.

**Test.** `GroupCoordinatorTest.statusOmitsAStoppedNodeOnlyIfItHasNoGroupAndNoOtherRole`, which fails without the fix.
