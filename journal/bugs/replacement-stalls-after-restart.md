# A replacement stalls if the old node dies while another member restarts

**Status: open.**

**Found by** the independent tester of the log (`replacement_stalls_after_restart`). Writes and `replace-member` got 503 although three of four nodes ran.

**Cause.** The restarted member waits for the leaving one. Only the controller can mark that as lost, and it has no majority during that wait.

**Why the wait is needed.** Call the remaining members A and B, and the leaving one O. Until the new member has its copy, B and O are a majority, so that writes survive the loss of A. They may
therefore hold an entry alone, and B cannot trust its disk. That is [N32](n32-restart-beside-lost-member-stops-writes.md). A fix must either keep B and O from being a majority, or give them a witness.

| Attempt | Result |
|---|---|
| A [proof that the disk is current](n32-restart-beside-lost-member-stops-writes.md) | Passed the script, lost writes in other cases, and was removed. |
| Marking O as lost when the replacement is accepted, so that B and O are never a majority | Built and run on real processes. It passed the script. But one fault, the kill of a remaining member during the copy, then stopped writes for the 15 s that were measured, which it does not today. Its loss for good would end the cluster. Reverted. |
| Skipping a member whose [removal has committed](n55-restart-during-replacement-waits-for-silent-node.md) | Kept, also for a leaving member. It does not cover the copy, because a working member leaves last. |
| Asking a leaving member only once | Unsafe: it and B may have been the only holders of an entry. |
| Making the new member a voter before its copy | Not built. Three of four voters would let B do without O. But the loss of any old member would stop writes until the copy ends, and that of O and the new one [for good](lost-member-counts-in-four.md). |
| The new member as a witness, which B or O must tell before they count each other | Not built, and the only design that seems to cost no fault tolerance. It changes the rules for commits and for votes, and needs a proof that B followed them before its crash. |

`exclude-member` ends the wait.

**Test.** `RestartBesideLostMemberTest.memberWithItsDiskRejoinsWithoutALeavingMember` is expected to fail.
