# With many log shards, one paused log node stopped searches for over 2 s

**Found by** the independent tester of the core. With 32 shards, searches got `too_stale` 3 s and more after the pause of the node that led
two thirds of them.

**Cause.** A scanner reads the shards on one thread, and each `ShardReader` waited its own 300 ms for the same silent node.

**Fix.** The readers of a scanner share a `MemberHealth`. For 10 s after a timeout, or until the node delivers entries, a reader that would
have to wait for that node moves to a member that is not suspected. It returns only after a probe that it sent after the timeout. A reader
that has failed itself still tries every member in turn, so a wrong suspicion cannot stop it.

**Cost.** A timeout that concerns only one shard can move the other shards' streams to a follower for about 2 s.

**Test.** `MemberHealthTest.silentNodeCausesOneTimeoutForAllShards`.
