# The successor of a hung log machine rejoined only after 20 s

`hung_machine_delays_successor`. **Found by** the independent tester of Raft. A log node took over the DNS name of a hung machine. It reached its peers at once, but got no entries for 20 s. 0.6.0 did the same.

**Cause.** The peers kept their connections to the hung machine until the keepalive failed, and gRPC resolves a name again only then.

**Fix.** A member that is not live asks its peers for their status every second. A peer calls the asking address back (`RunProber`), and replaces its connection if that call times out,
at most every 4 s. A leader also cancels its stream of one-way heartbeats whenever a call to that follower fails. That stream would otherwise stay on the old connection, and the
successor of an idle group would start an election in every timeout.

**Rejected.** Replacing any connection on which calls time out. That would also strike every paused or overloaded node, from all of its callers.

**What remains** (`successor_leads_behind_hung_connection`, found by the independent tester of this fix). Only Raft peers replace their connections. If the controllers' leader is lost within those 20 s and the successor
wins, the other nodes reach it [through a follower](broker-cut-off-from-controller-leader.md), and may try the hung connection for that first. Writes resumed after 4.0 and 4.1 s. Before the fix, the group had no majority for the rest of the 20 s.
No fix was built. The view could name each controller's process, so that all nodes reconnect when it changes. A shorter timeout for the relay would cost an overloaded leader more full views.

**Cost.** One call for each status request of a member that is not live. A link that delays that call by 2 s gets an additional connection; running calls keep theirs.

**Test.** `HungMachineTest`. The rejoin took 20.1 and 20.2 s without the fix. It also fails without the cancellation of the heartbeats alone.
`ControllerClusterTest.clientReachesTheSuccessorOfAHungControllerOnceItHasRejoined` is expected to fail.
