# A purge left an unfinished upload of a segment that it replaced

**Found by** the independent tester of the operator's tools, as the rest of [an earlier bug](purge-leaves-reader-upload.md). A part of an interrupted
repair kept deleted text after `purge` had succeeded.

**Cause.** The erasure's scan skipped the uploads of referenced segments, and a replaced segment is referenced until its deletion, which follows the scan.

**Fix.** Only the current manifests protect an upload of a finished task. No repair needs any other.

**Test.** `GarbageCollectorTest.abortsTheUploadsOfFinishedTasksOfAnActiveAttempt`.
