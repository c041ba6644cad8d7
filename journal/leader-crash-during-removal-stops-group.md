# A leader's crash during a removal stops the group until it returns (open)

**Found by** the independent tester of member replacement, in three of three runs. No write was lost. The window is about one commit.

**Cause.** The old member's vote is still needed, but Ratis shuts down a member that is not in the new half of its configuration. It is reopened with a new
recovery guard, which waits for the dead leader. With the longest log, it also refuses every candidate, and cannot be one.

**Fix.** None was attempted. The member must keep its guard, and be able to lead until its removal has committed.

**Test.** `MembershipChangeTest.leaderCrashDuringTheRemovalStopsNoWrites`, an expected failure.
