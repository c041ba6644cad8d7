# Uploads of mixed batches can refuse a scan of their first collection (open)

- **Found by** the independent tester of [the fix for two memory shares](collection-takes-two-memory-shares.md), which introduced it.
- **Symptom.** With 448 MiB of heap, six slow batches of 27.3 MB in total each began with a search of one collection and then wrote to another. A single scan of the first got `overloaded`.
- **Cause.** A batch [counts towards its first collection](batch-uploads-share-one-quota.md) until it is parsed. Such uploads leave that collection 5% of the request memory, and a scan reserves 8 MiB.
  By calculation, one scan is affected only below 480 MiB of heap.
- **No fix was attempted.** A larger remainder would only move the threshold. The earlier fix stays, because the old bug refused collections that the batches did not name.
- **Test.** It shares the expected failure of its cause in `BatchUploadTest`.
