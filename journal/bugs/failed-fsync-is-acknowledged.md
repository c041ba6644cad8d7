# A write whose fsync had failed was acknowledged from the page cache

**Found by** the independent tester of the log (`failed_fsync_is_acknowledged`). The host of a sparse volume was full for a moment.
`dev` reopened its shard and acknowledged the write. After an orderly reboot the entry was zeros, and the directory never opened again.

**Cause.** After a failed writeback, Linux marks the pages clean and keeps their content. The reopened member read the entry from
the cache, and took the success of a second fsync, which wrote nothing, for proof that it was durable.

**Fix.** Every start copies the open segment to a new file, syncs that and renames it, before anything parses it. That covers
the controller's log too, and a process that exits after EIO and starts again without a reboot. The copy uses plain reads and
writes, because `Files.copy` may share the unwritten blocks. I did not rewrite in place, because I could not show that a file system
then marks an extent as written whose first write failed.

A member on a full disk must open in order to delete its log, and has no space for a copy. It compares the cache with a direct
read instead, and needs the space only if they differ or the file system has no direct reads.

**Other files.** Ratis closes a segment only after a successful fsync. Terms, configurations, memberships and snapshots go to a
temporary file that each attempt writes again, and a failed transfer of a snapshot is deleted. A local store that hard-links a file
had the same mistake if an earlier fsync of that file had failed, and now makes the same comparison.
I could not produce a real EIO, because the machine has no device mapper. I killed `dev` at a failed fsync of its controller's log instead,
which is what EIO does, and no write was lost.

**Cost.** One copy of at most 8 MiB and one entry, and one more fsync, at each start of a member.

**Tests.** `FailedFsyncTest`, `FailedSourceSyncTest`. Those with a real failed fsync need root.
