# A reader without partitions accepts a stale copy of the store (open)

**Found by** the independent tester of the restore fixes. Once it had a partition, the reader reported intact objects as damaged.

**Cause.** The check at the start compares only the manifests of assigned partitions.

**Fix.** None yet.

**Test.** `StoreOwnershipTest.aReaderWithoutPartitionsRefusesAStaleCopy`, an expected failure.
