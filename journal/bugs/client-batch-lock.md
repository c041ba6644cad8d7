# A busy Java client's calls queue for one lock

**Found by** the first [run of `overload`](../scenario-runs-of-0.7.0.md) on the code of 0.7.0. No release had this bug.

**Symptom.** At 40,000 calls a second, refusals had a median of 103 ms and a p99 of 458 ms, although the brokers' queues held a read for 20 ms. A trace showed intervals in which
a broker had no read and the cluster's cores were idle.

**Likely cause.** Since `d5ee2db5`, `RequestBatcher` summed the sizes of up to 256 items for each new call, under the lock that all calls need.

**Fix.** It keeps a running sum. The next run had a p99 of 44 ms. That run also had less steal and a slightly changed read limit, and the lock was not profiled, so the cause is not proven.

**Cost.** None.

**Test.** `benchmarks/failure overload`. No unit test shows the contention; `RequestBatcherTest` covers the batches.
