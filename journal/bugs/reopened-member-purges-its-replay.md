# A member that was opened again deleted the log that it was replaying

**Found by** the independent tester of the Raft fixes (`reopened_member_purges_its_replay`), first in a history. After a full disk or a higher generation, a log member spun on one core and never rejoined.

**Cause.** The shard's state outlives the Ratis server, so it offered a checkpoint that the new server had not replayed yet. `compactLog` compared that with the commit index, which jumps at the leader's
first heartbeat, and purged the entries that the replay needed next. The controllers use the same method.

**Fix.** It compares with the last entry that this server has read. Ratis's own applied index would not do: it rises only after the state machine's, so a valid compaction could be refused.

**Cost.** A compaction waits for the replay.

**Test.** `CompactionTest`, which failed before.
