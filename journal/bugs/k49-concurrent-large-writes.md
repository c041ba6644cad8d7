# Large documents of many collections refused a neighbour's reads (K49, D7)

**Found by** the developers of 0.4.0. When 40 collections each wrote 900 KB of Han text at once, another lost about 2% of its `min_ts` reads.
The stricter `LimitsTest` showed the same with one batch of 16 such writes to one collection.

**Cause.** Each request was below the 1 MiB that starts a backlog, and write credits kept each batch of the log below 3 MiB. But such a document has 300,000 distinct
terms, which exceed a head's 24 MiB. Stack samples showed the thread that applies the log for all collections indexing it, sealing the head, and then running
merges of up to 32 MB: up to 1.3 s for one batch, on 4 cores. The rule for a lagging reader did not act, because the lag was below 500 ms when each batch began.

**Fix.** Each of the three parts of that time is bounded.

- A document of over 256 KiB starts a backlog, whatever the size of its request.
- After 150 ms, the rest of a batch is deferred as if the reader lagged. That covers any text that costs more than its size suggests.
- When that thread must seal, it runs only merges of up to 2 MiB, and does not wait for longer ones: they no longer hold the seal's lock. It waits only beyond 128 small runs.

Queueing a request of 15 MB on disk took that thread up to 480 ms, because it was copied three times. It is now streamed.

I considered a higher weight for non-ASCII bytes and did not build it: random ASCII tokens cost as much.

**Tests.** `ConcurrentLargeWritesTest`, `LimitsTest`, `OverdueSealTest`, `CollectionBacklogTest` and `DeferralPolicyTest`.

**Cost.** Each document of over 256 KiB is written as a run. A bulk load on slow cores goes through backlogs more often.
Credits admit such writes only as fast as the readers index them, and a write waits for at most half of its timeout. That is the documented backpressure.

`LimitsTest` accepted such refusals for a time, and now requires again that all 16 writes of 1 MB commit. They cost 33 core-seconds on a cold cluster: the indexer 15,
the keyword reader 11, the vector reader 4 and the broker 3, and compilers are a quarter or more of the readers' part. So the test needs at least 3 free cores.
On 3 cores that other jobs also used, the writes committed within 10.4 s once, and the test refused 3 or 4 of them in three runs.
