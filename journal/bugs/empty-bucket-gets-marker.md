# Running nodes marked an empty replacement bucket as the store

**Found by** the independent tester of the restore fixes, as a lead; reproduced in a test.

**Symptom.** If the endpoint served an empty bucket of the same name, as a server on an unmounted volume can, nodes wrote the marker and flushed
there. The real bucket would have returned without those segments.

**Cause.** A node rewrites a deleted marker if the location is the one that it verified. A directory has an inode for that, but a bucket was known by its name alone.

**Fix.** A bucket must still have an undamaged object of the manifests. Otherwise the error names the marker that the operator can create.

**Test.** `StoreOwnershipTest.aRunningNodeMarksABucketAgainOnlyIfItStillHasASegment`.

**Cost.** After all objects of a bucket were deleted, the repair from the caches waits for the operator.
