# Tests that had become easier

The independent review of 0.4.0 found these. [The read queue's](bugs/k47-read-queue-sheds-below-capacity.md) have their own entry.

| Test | Change |
|---|---|
| `VectorSearchTest.recoversHitsBelowAWrongPrediction…` | Both compare with known ids and with the exact search. The first has its original assertion again. |
| `FloatVectorTest.recallMeetsTarget` | Runs with 1,000 partitions again. With 384 dimensions, one partition's recall at 10 was 0.94 against the original 0.95, which [is fixed](bugs/partition-recall-at-1000-partitions.md). |
| `LogWriterTest` | At the production interval of 50 ms, 40 ms bounds the mean latency under load and every latency under light load. The maximum under load stays 70 ms, because a write may wait for a whole interval. |
| `WriteCreditsTest` | Has the 100 ms bound on a commit at three times the log's capacity again, as an expected failure ([K48](bugs/k48-commit-latency-in-overload.md)). It takes 521 ms. |
| `OpenApiTest` | Replaces a log node, and validates the real response of `replace_member`. |
| `WriteBackpressureTest` | The write is pending and absent from the change feed for a second before a replica catches up. |
