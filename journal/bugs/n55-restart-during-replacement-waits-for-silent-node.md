# A restart during a replacement waited 10 s for a silent node

**Found by** the independent testers (`n55_restart_during_replacement_waits_for_silent_node`). Writes resumed 13 s after the start.

**Cause.** The controller's member asked the lost node with a timeout of 5 s, and then the shards' members did, although the leaders had long removed it from their configurations.

**Fix.** A status lists the members that its sender has seen in a committed configuration, and not in a later one. A recovering member does not ask an outgoing member that a peer lists.

**Why this is safe.** It needs no proof about the restarted member's disk. Every entry that the outgoing member helped to commit precedes the committed entry that removed it, so the peer that
reports the removal has it, and the peer's last entry is a bound. No later majority counts the outgoing member. It cannot win an election either, so a forgotten vote for it has no effect.

**Tried.** A [proof that the disk is current](n32-restart-beside-lost-member-stops-writes.md) lost writes, and was removed. A shorter timeout would give up on a slow node that has the only other copy of
an entry. Taking a member's absence from the peer's configuration for its removal is wrong: the peer may have missed its admission.

**What remains.** A restart in the moment between the mark and the committed removal, or of both remaining members, still asks once, because the lost node may then have the only other copy.

**Cost.** One field in the status.

**Tests.** `MembershipChangeTest.recoveryDoesNotAskALostMemberWhoseRemovalHasCommitted` and `recoveryAsksALostMemberWhoseAdmissionAPeerHasMissed`.
