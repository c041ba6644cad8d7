# A member with an old log did not vote for a new member (K26)

**Found by** reading Ratis during the work on [member replacement](../member-replacement.md). We have now reproduced it: a member
with a full disk missed a replacement, the leader stopped, and the two remaining members elected nobody.

**Cause.** Ratis refuses a candidate outside the voter's configuration. In Raft a voter compares only the term and the log; the candidate's
own configuration decides which votes count.

**Fix.** If the membership says that such a candidate may lead, `VoteHandler` presents its request to Ratis under the id of a peer that
the voter knows. Ratis then applies its checks of term, log and current leader as usual.

## Why this is safe

The only new risk is two votes in one term, because Ratis would repeat its vote for the real owner of the alias.

- An alias is used only for a term above the voter's, so there was no earlier vote for another member. Votes are decided on one thread.
  If the voter becomes a candidate meanwhile, Ratis refuses the alias, which is never the voter's own id.
- Before the vote, the recovery guard's term bound is raised to that term, so every later request in it is refused.
- After a restart, the guard learns the term from the candidate and refuses it again.

The change to the guard only refuses more.

**Test.** `MembershipChangeTest.memberWhoseLogPredatesAReplacementVotesForTheNewMember`.

**Cost.** If the reply to such a vote is lost, the candidate needs another term.
