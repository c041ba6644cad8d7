# A restarted peer forgot a waiting process, and two processes of one member committed

**Found by** the independent tester of the second fixes of Raft (`restarted_peer_forgets_waiting_process`), as a gap in the [fencing of runs](superseded-process-acknowledges.md).
It took two partitions, three moves of a DNS name and one restart. The controllers then had two leaders, and lost the cuts of an acknowledged write.

**Cause.** A waiting run kept a peer's status without a limit. That peer restarted, forgot the run's generation, and accepted the first process again. The run later
started on that outdated status.

**Fix.** A status counts only while the run that sent it is the latest known of its peer. With each reply, and before that reply can open the guard, the waiting run
expects every peer again of which it has learned a later generation. A restarted peer acts only after the others have recorded its generation, so the last reply has it.

**Cost.** If a peer restarts and fails while a member waits, that member now waits for it too.

**Test.** `SupersededRunTest.waitingRunAsksAPeerAgainThatHasRestarted`.
