# Acknowledged writes were lost during `replace-member`

**Found by** the independent tester of the Raft fixes. The old node was marked lost but still voted, and a follower was cut off for 5 s while the new node
joined. Afterwards the shard was unavailable, and its feed lacked 114 to 133 acknowledged writes in three runs.

**Cause.** A leader of Ratis 3.3.1 starts its term with an entry that has only the new half of its configuration, even if the joint one never
committed. The new member and the former leader then committed writes, while the follower and the old member were still a majority of the old configuration,
and elected a leader without them. Release 0.4.0 has the same defect, by its code. [Sending nothing to a lost member](lost-member-completes-majority.md) made it likelier.

**Fix.** A replacement is two changes of one member each, so any majority before a change intersects any majority after it, with or without the joint step.
Ratis starts a change only after the previous one and an entry of its own term have committed. A lost member is removed first, and a working one last.

**Rejected.** Refusing a lost member's votes would leave the same loss with a leaving member that is cut off together with the follower.

**Test.** `MembershipChangeTest.majoritiesOfConsecutiveConfigurationsIntersect` checks the logged configurations. It does not stage the two elections.

**Cost.** A replacement takes one more change, which starts within 200 ms. If a working old member and the new one both fail between the two, the group waits for one of them.
The first version could [stop a shard for good](lost-member-counts-in-four.md) there.
