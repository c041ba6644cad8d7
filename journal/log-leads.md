# The leads of lost data in the log

The independent tester of release 0.6.0 left these suspicions without a script.

| Lead | Result |
|---|---|
| A failed fsync in the controller's log, with an exit as after EIO, or of a hard-linked object's source | [Fixed with the shard's case](bugs/failed-fsync-is-acknowledged.md). |
| One member with a failed fsync, and a second fault | The same copy precedes that member's next acknowledgment. Not run separately. |
| A suspended `dev` writes into a new cluster at its path | [Reproduced and fixed](bugs/resumed-dev-corrupts-new-cluster.md). |
| After damage to the controller's log, the error advises an empty directory, which discards the only log of `dev` | Damage now gets [its own error](bugs/n3-dev-controller-damage-loses-writes.md). An old copy of that log still got the advice, which no node with a single controller gives any more (`DevCommandTest.oldControllerLogIsRefusedWithoutAdviceToDiscardTheDirectory`). |
| A power loss of cluster nodes | Five times under four writers, all three log nodes were killed and lost their page cache. No acknowledged write was missing, and no member reported damage. |
| A shard that is planned in the same entry as a replacement gets the old node | Read only. The shard has three ordinary members, so nothing is lost, and a repeated `replace-member` includes it. |
| Too many shards on a node with other roles | [Fixed for every such node](bugs/accepted-shard-count-exhausts-heap.md). |
| Duplicate node names, and runs of hours | Not tried. Raft members are identified by address. |
