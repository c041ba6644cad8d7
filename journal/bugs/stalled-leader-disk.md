# A leader with a stalled disk kept leading

**Found by** the independent tester of the log. With the file system of the controller's leader frozen, every write got `unavailable` and every
search `too_stale`, and no failover followed.

**Cause.** Ratis commits only what the leader itself has flushed, while heartbeats need no disk.

**Fix.** `LeadershipMonitor` has a thread of its own, which takes no lock that a disk write holds. The leader steps down if, for 1 s, its flush index has not
moved while a majority of followers is ahead of it. The same rule with 10 s covers a blocked apply thread. The member asks the follower with
the longest log to start an election, and stands in none itself for 2 s.

A plain timeout on the flush would cause elections whenever all disks are slow, as on one busy machine, and no successor would do better.
Comparing with the followers fires only if two members have just shown that they can do what the leader cannot. For the same reason a leader
with one follower down stays: the group could not commit without it.

On real processes with `fsfreeze`, the longest gap between acknowledged writes was 1.1 to 1.4 s in four stalls. In 90 s of bulk load without
faults, with ten nodes on four shared cores, no leader gave up. The ordinary timeouts of Ratis caused six elections of a leader in that run.

**A second bug.** The test of a stall on all disks showed an election that 0.4.0 had too. While an append is slow, the leader asks the follower
for its term, so as not to step down. That request had no membership, so the reply had no term and never counted.

**Tests.** `LeaderProgressTest.leaderWithAStalledDiskIsReplacedAndRejoins` and `leaderOutlastsAStallOfAllDisks`.

**Cost.** One thread for each member, and one election if a leader's fsync takes 1 s longer than those of both followers.
