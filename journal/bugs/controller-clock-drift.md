# A follower's clock drift expired pins at a failover

**Found by** the independent tester of the log.

**Symptom.** A follower whose clock had gained 30 s won an election. Timestamps advanced 36 s in 4 s, and a pin, a cursor and changes
expired.

**Cause.** A member kept the largest offset that it had ever seen, so it never followed a slower leader.

**Fix.** Only the cuts of the last 2 s count; see [the main entry](clock-jump-after-controller-outage.md).

**Test.** `ClockFailoverTest.aFastFollowerDoesNotAccumulateDrift`. `aLeaderDoesNotLoseItsCommitLatency` guards the other side: the
leader observes its own cuts at the time of their proposal.

**Cost.** None.
