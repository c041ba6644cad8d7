# A change of the topology got 503 although it had committed

**Found by** the independent tester of the controller's commands (`refused_shard_count_commits`). The leader died after it had replicated a new count of log
shards. The next leader answered the retransmission with "A new log shard needs 3 log nodes, but 2 are alive", and the count had risen.

**Cause.** The leader checked a shard count or a replacement against its live nodes, and replied with that refusal without looking at the stored outcomes.

**Fix.** The leader puts its refusal into the entry. Every reply to a command now comes from `CommandOutcomes`, so all transmissions get the first outcome.

A reindex's step had the same mistake in the broker. It turned `commit_unknown` into 503, although its publication could still commit. Its commands now
pass through `Commands`, and it answers `commit_unknown`, which the client retries. So does a bulk load's update if the status that it reads after its commit fails.

**Rejected.** Looking up the outcome before the check: another transmission can be in flight, or arrive after the refusal.

**Cost.** Such a refusal takes a cut, and a reindex's step takes one more. `IdentifiedCommand` has a new field; entries without it replay as before.

**Tests.** `ControllerMemberTest.aLeaderWithoutLogNodesDoesNotRefuseACommittedShardCount`,
`ControllerMemberTest.everyTransmissionOfATopologyChangeGetsItsFirstOutcome`, `ReindexStepTest.unconfirmedPublicationIsNotRefused`, `LoadRoutesTest`.
