# A lost member that came back could complete a majority

**Found by** a developer, from the code, while [widening](hung-member-blocks-replacement.md) when a member counts as lost. No loss was seen on
real processes.

**Cause.** A recovering member does not ask a lost one, but the leader still counted that member's copies until the replacement ended. An
entry on only those two was acknowledged, and would have been lost with the leader's disk.

**Fix.** A leader sends nothing to a member that it knows to be lost.

**Cost.** Until the new member votes, the group needs both remaining members, even if the old one has come back.

**Test.** `MembershipChangeTest.lostMemberThatRunsCompletesNoMajority`.

## Before the leader learns of the mark

That fix left a lead, which we reproduced in process: the leader and the lost member commit an entry before the mark reaches them, and the leader then loses its
disk. It recovered without asking the lost member, and the group elected a leader without the entry.

**Fix.** A recovering member asks each lost member once, after all others have replied. If that one replies, its last entry becomes a bound like any other. A member
votes for a lost one, and follows it, only while its own log is behind that bound. The lost member thus passes on its entries, and then loses its majority.

**Why this is safe.**

- A further bound only refuses more candidates. Without a reply, the guard is in the state that it always had before.
- Raft is safe with any member as leader. A lost one was barred only because no recovery asked it, and now each does. To lose an entry, a member must lose its disk
  while the lost one is down or cut off, which is two failures.
- The term bound takes the lost member's last entry's term, not its current term. A term without an entry left nothing to protect, and no leader would ever learn of it.

**Rejected.** Waiting for the lost member until its removal has committed would also cover those two failures. But one restart just after `replace-member` would then
stop the group, whose old node is usually gone.

**Cost.** During the replacement of a node that drops packets, a member's restart stops writes for 7 to 13 s after its start, which can exceed the
10 s in which a node should rejoin. The independent tester of the Raft fixes measured 7.1 to 12.8 s in six runs with the old node paused, and 0.5 s with it killed.
From the code, a node with both roles appears to wait 5 s twice: for the controller group, and then for its shards. The wait protects acknowledged writes, so we did
not shorten it. If the lost member replies with the only copy of an entry
and then fails, the group waits for it or for `exclude-member`.

**Test.** `MembershipChangeTest.entryOnlyOnALostMemberSurvivesTheLossOfTheLeadersDisk`.
