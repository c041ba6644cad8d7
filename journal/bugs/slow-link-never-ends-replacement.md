# `replace-member` made no progress over a slow link

**Found by** the independent tester of the Raft fixes. With a log of 3 MB and 2 Mbit/s, the new member had no entry after 45 s.

**Cause.** Ratis gives up on a new member after 5 s without a reply. A running transfer counted as a reply only if the member was in the leader's term, which a
new member learns from its first complete request.

**Fix.** For a member that is still joining, the arrival of bytes counts, in appends and in snapshots. It is in no majority yet, and a transfer still fails after 5 s without progress.

**Test.** `SlowFollowerTest.newMemberReceivesLargeEntry`.

**Cost.** A new member that dies in a transfer is given up after 10 s instead of 5.
