# A leader's damaged segment kept a follower out (K25)

**Found by** reading during [fault testing](../fault-testing.md), and reproduced by the independent tester of faults. With one flipped bit in a
closed segment of the running leader, a restarted follower never caught up, and the leader logged 30,880 lines in 50 s.

**Cause.** The read failure ended the appender. Ratis restarted it, and it read the same segment again.

**Fix.** `FollowerAppender` records the failure, sends heartbeats, and reads again once a second. `LeadershipMonitor` makes the leader
[step down](stalled-leader-disk.md), at most once in 10 s for this reason, and the member with a valid copy takes over.

We did not move the damaged directory aside at once. The follower is behind or empty at that moment, so that would leave one copy of the
recent entries, and none of those that only the leader still has. The damaged file stays until a compaction deletes it or the next start
moves it aside. Consumers that meet it read from another member.

**Test.** `DamagedFileTest.followerCatchesUpDespiteADamagedSegmentOfTheRunningLeader`.

**Cost.** One election.
