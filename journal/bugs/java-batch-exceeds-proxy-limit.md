# The Java client's batches exceeded a proxy's limit

**Found by** the independent testers of release 0.6.0 (`java_batch_exceeds_proxy_limit`). Writes of 15 kB got an unknown outcome behind
a limit of 1 MiB.

**Cause.** A batch was limited only to 256 calls of 16 KiB.

**Fix.** A batch ends at 256 KiB of bodies. I first also resent the writes of a batch that got 413, and removed that: a proxy can
answer 413 for a large response, after the writes have committed.

**Cost.** More requests for bursts of large writes. A proxy limit below the batch size still fails a batch.

**Tests.** `RequestBatcherTest.batchStaysBelowOneMebibyte`.
