# A starting indexer deleted the last copy of a segment

**Found.** The independent tester of the operator's tools restored an old copy of the store while only the stopped indexer had a
segment of 60,000 rows. The indexer deleted it at its start.

**Cause.** The cache kept the files of damaged segments, but its first eviction ran before the first inventory had recorded the
damage.

**Fix.** No file of a current segment is evicted until the latest inventory has succeeded.

**Test.** `StoreRepairTest.evictsNoCachedSegmentBeforeItHasCheckedTheStore`.

**Cost.** The cache does not shrink while the store cannot be listed.
