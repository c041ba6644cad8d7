# Two timeouts in a failover closed a collection's bulk writes for 4 s

`unknown_writes_delay_failover`. **Found by** the independent tester of the readers' and brokers' fixes. It is a regression of
[holding the credits of unknown writes](unknown-writes-bypass-credits.md), and was never released.

**Cause.** Those credits were held until `commit_deadline_ts`, 4 s ahead, although the write had usually committed or become void long before.

**Fix.** The log's writer keeps a batch after its records have timed out, until the batch is decided or its deadline has passed. `CommitUnknownException`
has a future of the timestamp above which the write cannot commit, and the credits are held until the readers have applied that.

**Rejected.** Holding them until the cut at the timeout leaves up to 4 s of large writes uncounted.

**Cost.** A batch whose records have all timed out is still sent to a new leader until its deadline, as one with the default timeout is. It was not timed.

**Tests.** `LogWriterTest.writeThatCommitsAfterItsTimeoutSettlesAtItsCommit` and `.writeWithoutAnyReplySettlesByItsDeadline`, and
`UnknownWriteCreditsTest.writesThatSettleReturnTheirCreditsBeforeTheirCommitDeadline` failed without the fix. The first versions of the last one did not:
readers that apply nothing for 2 s return all credits.
