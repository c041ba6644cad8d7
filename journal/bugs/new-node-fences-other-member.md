# A starting spare fenced a healthy member

**Found by** the independent tester of the fencing of superseded processes (`new_node_fences_other_member`). It was never released. `log-0` was lost, and its replacement started with
`--controllers=log-1,log-2,NEW`. `log-2` then reopened its controller and waited for the lost node, so all writes stopped.

**Cause.** Generations were kept by member id. The new node's index in its own list was the id of `log-2`. Its poller learned the real membership and asked the peers again before the
supervisor had closed the run with that id, so they recorded a later run of member 2.

**Fix.** Generations are kept by address. A run can raise only the generation of its own address, whatever id it assumes. All runs of a member have one address, so each still fences the earlier ones.
The separate map of generations for each assumed id is gone.

**Cost.** Each Raft message carries addresses in place of ids: the sender's, and one for each member that the process has heard of.

**Test.** `SupersededRunTest.spareWithTheIndexOfAMemberDoesNotFenceIt`.
