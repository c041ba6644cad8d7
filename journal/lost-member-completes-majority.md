# A lost member that came back could complete a majority

**Found by** a developer, from the code, while [widening](hung-member-blocks-replacement.md) when a member counts as lost. No loss was seen on
real processes.

**Cause.** A recovering member does not ask a lost one, but the leader still counted that member's copies until the replacement ended. An
entry on only those two was acknowledged, and would have been lost with the leader's disk.

**Fix.** A leader sends nothing to a member that it knows to be lost.

**Cost.** Until the new member votes, the group needs both remaining members, even if the old one has come back.

**Not covered.** An entry that commits between the heartbeats on which the controller marks the member and the leader's receipt of that
mark. Losing it takes an old member that accepts entries in that time, and the loss of the leader's disk before the third member has the entry.

**Test.** `MembershipChangeTest.lostMemberThatRunsCompletesNoMajority`.
