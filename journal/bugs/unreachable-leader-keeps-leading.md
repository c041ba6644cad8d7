# A leader that accepted no connection kept leading

**Found by** the independent tester of faults. With the RPC port of the controller's leader blocked and its own connections intact, no write
succeeded for the whole fault.

**Cause.** Heartbeats and their replies use the leader's connections, and every client uses one in the other direction.

**Fix.** Each follower calls the leader's node ten times a second over its own connection. After 0.6 s without any reply, it says so in its replies
to appends. If a majority does, the leader [steps down](stalled-leader-disk.md). The probe is answered on the network thread, and a reply counts
for up to 5 s, so a leader that is busy with its log still answers.

Letting a follower ignore such a leader's heartbeats would have been less code, but a single follower with a blocked route would then drop
out of a working group.

The first version waited 0.8 s and then left the election to the followers' timeout; writes paused for 2.3 s. With the final one they
paused for 1.0 s when the controller's leader was blocked, and for 0.8 s when a shard's was, in one run each.

**Test.** `LeaderProgressTest.leaderThatAcceptsNoCallIsReplaced`.

**Cost.** Twenty small calls a second for each group.
