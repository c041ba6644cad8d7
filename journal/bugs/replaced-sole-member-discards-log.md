# The successor of a sole member truncated a damaged log

**Found by** the independent tester of the log (`replaced_sole_member_discards_log`). After one flipped bit it dropped three acknowledged writes, and
acknowledged new ones that no read returned.

**Cause.** The check for a sole member counted the removed members too.

**Fix.** It counts the active ones, so it also holds during a replacement. A member that is alone in its Raft configuration sends no
vote request, so its election now checks the log itself. That check also waits until the member is open: on a slow disk, a sole member could
otherwise have applied an entry before its snapshot was restored. I found that by reading, and did not reproduce it.

**Cost.** None.

**Tests.** `LogCompletenessTest.successorOfASoleMemberRefusesAShortLog` and `soleVoterWithAShortLogDoesNotLeadDuringItsReplacement`.
