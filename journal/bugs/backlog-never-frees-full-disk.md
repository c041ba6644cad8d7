# A backlog that filled the disk never left the log

**Found** by an independent tester of the operator's tools. After an outage of the indexer had filled the disk of `cluster up`, it flushed 163,511 of
568,000 rows, and writes never resumed. Release 0.4.0 recovered.

**Cause.** [The new retention rule](recent-backup-after-backlog.md) stops aging the log a minute after the oldest `flushed_ts`, because a store that
accepts no uploads may be replaced by an earlier copy. Here the flushes waited for the space of records that they had already flushed.

**Fix.** While low disks stop writes and an indexer reports a low disk too, the leader says so in each entry, and that limit does not apply. The invariant
is unchanged: a record leaves only after a complete inventory that began `log_retention` after its flush.

**Rejected.** Counting from the latest flush instead of `flushed_ts`: with a retention of over a minute, a stalled flush would still free nothing.
Lifting the limit for any low log disk: a store that refuses uploads fills that disk too.

**Test.** `LogRetentionTest.theFlushedPartOfABacklogLeavesTheLogWhileFlushesAreOutOfSpace` and `DiskShortagesTest`.

**Cost.** Each step of such a drain takes `log_retention`. Copies from before the outage stop being complete once the log has been truncated.
