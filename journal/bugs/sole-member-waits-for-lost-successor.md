# The replacement of a sole member waited for a lost successor

**Found by** the independent tester of the third fixes of Raft (`sole_member_waits_for_lost_successor`). The first new node failed before it had a vote, and was replaced in turn while its last heartbeat still counted.
The second new node waited for it for good. Writes went on.

**Cause.** [No member of a group of one was marked as lost later](sole-member-replacement-stops-writes.md). That protects the original, but it also covered a successor.

**Fix.** An unresponsive successor is marked as lost while an earlier outgoing member leads under the present membership. That leader has every committed entry. The request already accepted that evidence.

**What remains.** A successor that fails between its admission and the original's removal is one of two voters, so the group has no leader until it returns. The tester saw that in 6 of 21 kills
0.2 to 0.6 s after the request. Any handover from one voter to another has a moment that needs the new one.

**Cost.** None.

**Test.** `GroupCoordinatorTest.replacedSuccessorOfASoleMemberIsLostWhileThatMemberLeads`.
