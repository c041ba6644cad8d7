# After an exclusion, the excluded peer started a waiting process

**Found by** the independent tester of the third fixes of Raft (`excluded_peer_starts_waiting_process`). A second process of `log-0` had the status of `log-1`, and waited for `log-2`. The operator
excluded `log-2`, which was only cut off, and `log-1` went on with the first process. `log-2` later replied to the second process, and the controllers had two leaders.

**Cause.** A waiting run learned that a status was outdated only [from the last peer's reply](restarted-peer-forgets-waiting-process.md). An excluded peer knows nothing of what the others have done since.

**Fix.** After a peer's first reply, the run asks the peers that replied earlier again. It thus starts only if each peer knows it as the latest run after all others have recorded it.
[Stored generations](restarted-peers-forget-generations.md) also keep the first process from acting without a new run.

**What remains** (`exclusion_beside_second_process`). If the second process has already started, it and the excluded member are a working majority, and the exclusion creates another.
No protocol can prevent that. No message crosses the partition, so each side has the inputs of a run in which it must commit: the second process and `log-2` those of a crash of `log-1`, and the first
process and `log-1` those of the loss of both other machines, which is what the command is for. Only the operator can tell the runs apart.

**Cost.** One more status request at each start. A member also waits for a peer that has replied, and then fails before the other peer's first reply.

**Test.** `SupersededRunTest.waitingRunAsksTheFirstPeerAgainAfterTheSecondHasReplied`. `SplitAddressTest.exclusionOfAMemberThatIsOnlyCutOffCreatesNoSecondMajority` is expected to fail.
