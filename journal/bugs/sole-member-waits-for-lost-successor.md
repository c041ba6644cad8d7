# The replacement of a sole member waited for a lost successor

**Found by** the independent tester of the third fixes of Raft (`sole_member_waits_for_lost_successor`). The first new node failed before it had a vote, and was replaced in turn while its last heartbeat still counted.
The second new node waited for it for good. Writes went on.

**Cause.** [No member of a group of one was marked as lost later](sole-member-replacement-stops-writes.md). That protects the original, but it also covered a successor.

**Fix.** An unresponsive successor is marked as lost while an earlier outgoing member leads under the present membership. That leader has every committed entry. The request already accepted that evidence.

**What remains** (`lost_successor_stops_sole_member`). A successor that fails between its admission and the original's removal is one of two voters, so the group has no leader until it returns. The tester saw that in 6 of 21 kills
0.2 to 0.6 s after the request. No complete fix exists. The successor must be able to commit alone once it has the original's consent, and the original cannot tell a successor that died
before that message from one that has it, and is cut off. It must not commit in the second run, and so cannot in the first. Before that consent, the original could safely return to a configuration of itself. That would only
shorten the window, and was not built: Ratis has no change of configuration without a majority, so we would have to write the entry into its log.

**Cost.** None.

**Test.** `GroupCoordinatorTest.replacedSuccessorOfASoleMemberIsLostWhileThatMemberLeads`. `SoleMemberHandoverTest` is expected to fail.
