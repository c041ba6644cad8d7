# A compacted log passed the check of a restore if no write had followed the backup

**Found by** the independent tester of the restore fixes. Log nodes kept their newer disks, all groups were healthy, and searches failed.

**Cause.** [The check](shard-added-again-after-restore.md) ran only on a disk that had seen an abandoned write. A compaction is no write.

**Fix.** It also runs whenever a shard's snapshot is beyond what the controllers have truncated. The node then exits and names the procedure.

**Test.** `AbandonedShardsTest.aCopyThatHasCompactedUnflushedEntriesIsRefused`.

**Cost.** One directory listing for each shard at a start.
