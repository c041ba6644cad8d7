# A candidate that could not store its vote never stood again

**Found by** the independent tester of the core. The leader was paused while both followers could open no file for 3 s. Both went on running, and
neither became the leader afterwards.

**Cause.** Ratis logs the exception, ends the election thread and leaves the member a candidate. Only another member's request changes that.
[Inode exhaustion](inode-exhaustion-stops-writes.md) reached the same state.

**Fix.** The supervisor finds a candidate without an election thread, and sends it a vote request from itself for its current term. Ratis then makes it a
follower with a new election timer, and tries again to store the term. This is safe whether or not that write succeeds: the member repeats
the vote that it has already given, and has asked nobody else for one in that term.

**Failed attempt.** We first closed the member and opened it again. A reopened member needs a reply from every other member, and an election
usually means that one is down, so the group would still have waited.

**Test.** `FullDiskRecoveryTest.candidateThatCannotStoreItsTermStandsAgain`. There is no cost.
