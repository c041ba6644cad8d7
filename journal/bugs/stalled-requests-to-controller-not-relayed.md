# A broker whose messages did not reach the controller's leader refused searches for 9.5 s

**Found by** the independent tester of the core, who dropped the broker's packets with a payload and let its TCP acknowledgments pass.

**Cause.** `LeaderRelay` took any cut for a working stream. The requests for freshness proofs were lost until the connection closed.

**Fix.** After a cut, a node sends a numbered ping, at most every 200 ms, and each message of the leader carries the latest number that it
has received. The relay opens when a ping has been unacknowledged for 1 s, and closes when the delay is below 400 ms. A relayed stream is
judged in the same way; its timeout doubles up to 16 s until one is timely. A leader of an earlier release sends no number and is judged
by its cuts alone.

**Rejected.** The age of the oldest request would miss readers and log nodes, whose heartbeats and shard reports have no reply.

**Cost.** Two protocol fields, and up to five small messages a second from each node to the leader, which handles them without its lock.

**Test.** `ControllerClusterTest.requestIsRelayedIfOnlyTheLeadersMessagesArrive`.
