# Where the main job's time goes

No speed work followed from this table; it is the starting point for the next.

## Method

`benchmarks/time-breakdown whole-corpus --rate 5000 --cluster-cores 22 --seed 71`: hybrid top-10 queries over plain HTTP, with two
document changes each. **This is not the full size.** The target has 3 billion documents on 400 readers. The largest size available was one
virtual machine with 32 vCPUs (EPYC family 25): 1M documents and the ten default processes on 22 of them, and the replayer on the rest.
The rate was chosen, not searched. A second machine was not available, so "the last machine" is here the slowest 1% of the requests.

Release 0.6.0 and commit `c0796e84`, which adds the check of each call's recipient, ran alternately:

| Run | Build | Wait for the host, vCPU-s | Core-µs a query | Busy cores | Client's p50; p99, ms | Gates |
|--:|---|--:|--:|--:|---|---|
| 1 | 0.6.0 | 200 | 3,086 | 15.4 | 58; 173 | Query latency failed |
| 2 | `c0796e84` | 16 | 2,791 | 14.0 | 41; 79 | Passed |
| 3 | 0.6.0 | 37 | 2,870 | 14.4 | 45; 83 | Passed |
| 4 | `c0796e84` | 74 | 2,904 | 14.5 | 44; 86 | Passed |
| 5 | 0.6.0 | 24 | 2,837 | 14.2 | 42; 81 | Passed |
| 6 | `c0796e84` | 6 | 2,792 | 14.0 | 41; 80 | Passed |

The builds differ by less than the host's disturbance. The table below is run 6, the quietest.

## The table

Times are in ms. The stages' percentiles are interpolated in the brokers' histogram buckets, so those below 1 ms say only "under 1".

| Phase | p50 | p90 | p99 | Tail: p99 − p90 | Mean of a reader's call: waiting; computing | Cores of its role: user; kernel; runnable but waiting |
|---|--:|--:|--:|--:|---|---|
| Search, in the broker | 36.3 | 55.9 | 76.4 | 20.5 | | Brokers: 1.69; 0.60; 1.42 |
| Snapshot | <1 | <1 | 2.7 | | | |
| Admission | <1 | <1 | <1 | | | |
| Keyword lane | 13.5 | 23.7 | 37.8 | 14.1 | 0.72; 0.61 | 3.83; 0.19; 1.06 |
| Vector lane, concurrently | 26.8 | 44.5 | 69.6 | 25.1 | 6.11; 1.22 | 6.25; 0.22; 1.19 |
| Fetch | 7.8 | 13.1 | 22.6 | 9.5 | 0.47; 0.06 | In the keyword readers' |
| Write, in the broker | 47.5 | 71.3 | 93.8 | 22.5 | | |
| Append of its batch, with fsync | 11.6 | 20.7 | 28.6 | 7.9 | | Log and controller: 0.47; 0.18; 0.89 |
| Wait for the cut | 9.4 | 19.6 | 25.9 | 6.3 | | |
| Flushes and merges | | | | | | Indexer: 0.36; 0.03; 0.11 |

Of the 22 cores, 57% computed in user mode, 6% were in the kernel (sockets and disk together; they were not separated), and 37% were idle.

## The limit

Only one part has a measured hardware bound: the vector lane must pass over 1M codes, which takes at least
[11.3 ns a row for 64 queries](vector-costs.md#roofline) on another CPU. That is 177 core-µs a query. The vector readers took 1,311, which is 7.4 times that
bound, and the whole cluster 2,792, which is 16 times. The second ratio is an upper bound, because it gives the keyword lane, HTTP and the writes no cost. At the
bound, a batch of 64 takes 11.3 ms on one core and 0.5 ms on 22, against a median of 36 ms.

## Reading

- **Requests mostly wait, for batches.** A search's own share of all CPU time is 2.8 ms of its 36. A fetch computes for 0.06 ms and waits in the reader for 0.5,
  yet takes 7.8; the rest is spent in the brokers' batching and polling and on the connections, which this run cannot tell apart. The brokers made 1,100 appends
  for 255,897 writes, and the medians of the append and the cut add up to 21 ms of a write's 48.
- **The last requests are last in the vector lane.** Of 143,000 searches, it took over 50 ms for 5,309, the keyword lane for 169, and the fetch for none.
- **The worst seconds have more work beside them.** The two with most searches over 50 ms (2,003 and 1,657; the median second had 642) had 0.9 and 1.1 cores of merges
  against 0.1, and 15 busy cores against 13.4. That is a correlation, and runs 3 and 4 do not show it clearly. Run 1 shows what a slower machine does: 7% of steal doubled the p99.

What stands in the way of twice the limit is therefore the vector lane's CPU time for capacity, and the waits between batches for latency.
