# A broker that could not reach the leader of every shard committed no write

**Found by** the independent tester of the log fixes. One node can lead all shards, and the broker stayed ready.

**Cause.** [The relay](broker-cut-off-from-controller-leader.md) covered only the controller; no follower forwarded a batch.

**Fix.** If no leader has answered the broker's probes for 300 ms, it asks each member to forward a probe to its leader, and sends the
batches through the first that succeeds. A request makes at most one hop. A shard numbers a batch once by its id, so a copy on each route
is harmless. The broker goes on probing directly once a second, and returns to the first leader that answers.

The broker decides when to forward, because only it knows that its link is silent. The delay grows by 2 s for each MiB of the
waiting batch: on a slow link the probes queue behind that batch, and a second copy would share its bandwidth.

**The same mistake in readers and indexers.** They can read from any member, but followers send them to the leader. One that was cut
off from it went back every 2 s and waited 300 ms, for each shard. It now returns to a member that has failed only after an empty
stream to it has delivered a page, and reads from the follower meanwhile. A shard's leader that cannot reach the controller was
already covered: the followers repeat its report.

**Cost.** One more hop during the cut.

**Tests.** `SlowLinkTest.recordCommitsWithoutALinkToTheLeader`, `ShardReaderTest`, and in `LogWriterTest` the random faults with a cut-off
member and `followersForwardBatchesOnlyWhileTheLeaderIsUnreachable`.
