# The inventory missed truncated objects

**Found by** the independent tester of the operator's tools, by reading the code.

**Symptom.** An interrupted copy leaves short objects. The indexer released the log, and only a download or the scrub found them
later. This was reproduced in process only.

**Cause.** `StoreInventory` compared keys, not sizes.

**Fix.** The listing returns sizes, and an object of a wrong size is read and reported before the inventory is. Damage that keeps the
size is still found by downloads and the scrub.

**Test.** `StoreInventoryTest.reportsATruncatedObjectBeforeItReleasesTheLog`.

**Cost.** None on S3; one `stat` for each object in a directory.
