# A rollback of the store just before a deletion loses the deleted object

**Status: open.** No fix exists for a store without conditional deletes.

**Found by** the developers as a stated limit, and reproduced by the independent tester of backups (`n1_rollback_during_garbage_collection`). Segment S has
left the log and was merged into M. The store returns to a copy with S and without M while the request that deletes S is in flight.

**Cause.** The inventory that permits a deletion precedes it, and the request has no condition.

**What I tried.**

| Attempt | Result |
|---|---|
| Delete only if the object has an ETag that it got after the inventory began | MinIO of 2025-01-20 ignores the condition. It deleted an object with a wrong ETag both for `DELETE` with `If-Match` (204) and for `DeleteObjects` with `ETag` (200). |
| Rename or tag first, and delete after a second inventory | By reasoning: S3 renames by a copy and the same `DELETE`. The rollback removes the copy or the tag, and the `DELETE` still arrives. |
| Overwrite S with a server-side copy of a fresh, empty token, which fails once the rollback has removed the token | By reasoning: that step is safe, but the empty object must be deleted too, and that request hits a restored S. |

Whatever precedes it, the last request for a key is unconditional, and a rollback just before it leaves the old copy less that key. That is complete
only if the store always has each row twice, or the log is never truncated. A directory could rename atomically, and a server that honours `If-Match` could use the first attempt.
Neither is built: the first would not cover S3, and I have no server to test the second against.

**What bounds it.** The copy hold keeps S for as long as a copy that needs it is promised to be completed: 9 minutes against 8 by default. The window
exists only for an older copy, or with a `log_retention` of up to 2 minutes, and only if the indexers run during the restore.

**Test.** `StoreFaultSimulationTest.aRollbackJustBeforeADeletionLosesNothingThatTheLogCompletes` is expected to fail.
