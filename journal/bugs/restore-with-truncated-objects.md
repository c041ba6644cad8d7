# The inventory missed truncated objects

**Found by** the independent tester of the operator's tools.

**Symptom.** The segment objects became empty files, and a restore kept them. The indexer released the log before the scrub found
them, and about 2,000 rows were lost.

**Cause.** `StoreInventory` compared keys, not sizes.

**Fix.** The listing returns sizes, and an object of a wrong size is read and reported before the inventory is. Damage that keeps the
size is still found by downloads and the scrub.

**Test.** `StoreInventoryTest.reportsATruncatedObjectBeforeItReleasesTheLog`.

**Cost.** None on S3; one `stat` for each object in a directory.
