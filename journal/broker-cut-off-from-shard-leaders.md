# A broker that cannot reach the leader of every shard commits no write (open)

**Found by** the independent tester of the log fixes. One node can lead all shards, and the broker stays ready.

**Cause.** [The relay](broker-cut-off-from-controller-leader.md) covers only the controller; no follower forwards a batch.

**Fix.** None yet.

**Test.** `SlowLinkTest.recordCommitsWithoutALinkToTheLeader`, an expected failure.
