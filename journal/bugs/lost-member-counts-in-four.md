# A shard stopped for good if the old and the new node failed during `replace-member`

**Found by** the independent tester of [the change to one member at a time](lost-member-elects-stale-leader.md), which had caused it.

**Cause.** A copy that began while the old member worked went on after it was lost, so the group had four voters and needed three. The new one died, and
a lost member got no entries even after its return.

**Fix.** A new member gets nothing while a lost one is still a voter, so that change times out and the lost member leaves first. Among four voters, one
lost member gets entries again. That is safe: each majority of three then has two members that a recovery asks.

**Tests.** `MembershipChangeTest.memberThatIsLostDuringTheCopyLeavesFirst` and `lostMemberCompletesAMajorityOfFour`.

**Cost.** Such a replacement takes 5 s longer. If two of four voters fail for good, within the moment between the two changes, the group has lost its majority.
