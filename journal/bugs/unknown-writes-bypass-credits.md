# Writes with an unknown outcome held no credits

`unknown_writes_bypass_credits`. **Found by** the independent tester of the core. With commits slower than `timeout_ms`, one client's retries all got
`commit_unknown` and all committed. The collection's backlog reached its bound, and the partition stopped for every collection.

**Cause.** The broker returned a write's credits after any exception, as if it could never commit.

**Fix.** After `commit_unknown`, the credits are held until the readers have applied `commit_deadline_ts` for that collection. That timestamp is in the
future, so the held writes are now ordered by timestamp; in order of arrival, it would delay the credits of every later write.

**Cost.** After a timeout, a write that never commits holds its credits for the rest of the commit window. So did one that
committed, until [a second fix](unknown-writes-delay-failover.md).

**Tests.** `UnknownWriteCreditsTest`, `WriteCreditsTest.writeWithAnUnknownOutcomeDelaysNoLaterWritesCredits`.
