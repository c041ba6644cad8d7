# A rollback of the store just before a deletion loses the deleted object

**Status: fixed for a directory, open for S3.**

**Found by** the developers as a stated limit, and reproduced by the independent tester of backups (`n1_rollback_during_garbage_collection`). Segment S has
left the log and was merged into M. The store returns to a copy with S and without M while the request that deletes S is in flight.

**Cause.** The inventory that permits a deletion precedes it, and the request has no condition.

**Fix for a directory.** The collector creates a directory `_trash-UUID` in the store before its inventory, and deletes a file by renaming it into that. A rollback removes the
directory, and the kernel then refuses the rename. That covers checkpoints, replaced segments and orphans. Renaming first and moving back after a second inventory was rejected:
a crash between the two leaves the only copy under another name. Here a trashed file is always garbage, and the next pass deletes what a killed process has left.
The name has no leading dot, because `rm -r STORE/*` would spare it.

**Cost.** A directory for each pass that deletes, and a rename for each file. A disk that has no block for the directory is collected without the condition, since nothing else would free it.

**What I tried for S3.**

| Attempt | Result |
|---|---|
| Delete only if the object has an ETag that it got after the inventory began | MinIO of 2025-01-20 ignores the condition. It deleted an object with a wrong ETag both for `DELETE` with `If-Match` (204) and for `DeleteObjects` with `ETag` (200). |
| Rename or tag first, and delete after a second inventory | By reasoning: S3 renames by a copy and the same `DELETE`. The rollback removes the copy or the tag, and the `DELETE` still arrives. |
| Overwrite S with a server-side copy of a fresh, empty token, which fails once the rollback has removed the token | By reasoning: that step is safe, but the empty object must be deleted too, and that request hits a restored S. |

Whatever precedes it, the last request for a key is unconditional on this server, and a rollback just before it leaves the old copy less that key. The script's rollback happens at exactly that request, so
it passes only if the store always has each row twice, or never deletes a key. A server that honours `If-Match` could combine the first and the third attempt, at one copy request for each object. It is not built,
because I have no such server to test it against, and it would not help a real restore: S3 has no atomic rollback. A tool that restores key by key finds S present and skips it, the collector
deletes S from a store that is still intact, and the tool then deletes M. No condition can refuse that deletion. The same holds for `rsync --delete` into a directory, so the runbook still stops the indexers first.

**What bounds it.** The copy hold keeps S for as long as a copy that needs it is promised to be completed: 9 minutes against 8 by default. The window
exists only for an older copy, or with a `log_retention` of up to 2 minutes, and only if the indexers run during the restore.

**Tests.** `StoreFaultSimulationTest.aRollbackJustBeforeADeletionLosesNothingThatTheLogCompletes` and `LocalObjectStoreTest.aFenceDeletesNothingAfterARollback`.
`aRollbackJustBeforeAnUnconditionalDeletionLosesNothingThatTheLogCompletes` is the same history on a store like S3, and is expected to fail.
