# Uploads of mixed batches refused a scan of their first collection

- **Found by** the independent tester of [the fix for two memory shares](collection-takes-two-memory-shares.md), which introduced it.
- **Symptom.** With 448 MiB of heap, six slow batches of 27.3 MB in total each began with a search of one collection and then wrote to another. A single scan of the first got `overloaded`.
- **Cause.** A batch [counts towards its first collection](batch-uploads-share-one-quota.md) until it is parsed. Such uploads leave that collection 5% of the request memory, and a scan reserves 8 MiB.
  By calculation, one scan is affected only below 480 MiB of heap.
- **Fix.** Those uploads take at most an eighth of the request memory, and [go to files](n50-mixed-batch-waits-for-first-collection.md) beyond that.
- **Test.** `BatchUploadTest.uploadsLeaveMemoryForTheirFirstCollection`, for `mixed_batch_uploads_refuse_scan`.
