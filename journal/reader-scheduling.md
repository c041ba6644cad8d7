# Reader scheduling

The batching and admission policy has been replaced; see [read-queue.md](read-queue.md).

## Problem

A reader shares its cores between log application, delta compaction, searches and fetches, and on one machine also with nine
other processes. Freshness needs the log to win. The vector lane needs large batches under load and no wait at light load.
Overload must end in fast refusals, and a paused broker must not grow the heap.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Path of a call | Event loop to one worker, which also sends the response. A call whose snapshot is not applied waits in a list, not on a thread. | Running fetches on the event loop: a page fault would stall every stream. |
| Fetches behind searches | Lookups have their own queue, and the pool has one thread more than may run searches. | A second pool, which would need its own sizing. |
| Vector batching | A batch starts when it is full, or 4 mean batch durations (at most 20 ms) after the previous start. | Greedy batching: with a worker for each core, batches form only once every core is busy, which on a shared machine has already starved the brokers and the log. A fixed delay: it adds latency at light load. |
| Admission | The expected wait is queue length times mean cost. A burst may wait for its whole timeout; once the queue has not been empty for 3 s, only a sixteenth of it (62 ms by default). | A fixed length: query cost differs by orders of magnitude between collections. |
| Slow broker | Responses coalesce while the transport is not ready. Above 16 MiB its calls are refused, and its requests are no longer read. | Closing the stream: one large fetch would look like a paused broker. |
| Subscriptions | A new partition catches up on its own; subscriptions within 250 ms of the latest cut are joined. | One for each partition: 200 threads and streams. |

`CallQueueTest` runs the policy on a virtual clock, with a batch cost of 1 ms plus 0.1 ms a query on one worker. It asserts no
wait at 20 queries/s; batches above 16 and utilization below 35% at 2,000/s; and, unbatched at 2.75 times capacity, that only
the excess is refused and the rest wait under 70 ms. These are properties of a model. The constants are not tuned.

## Bulk import outruns the readers

The first import of 500,000 documents, with all ten processes on 6 cores that other jobs also used, was acknowledged in 25.8 s
and searchable only after 60.4 s. In a second run the watermark fell 18 s behind. Four readers each index every document, and
sealing and merging runs took most of their CPU. Giving the log priority over queries cannot help when there are no queries.

A reader that is more than 250 ms behind after a large batch therefore reports the partitions that dominate that batch as
`flooded_partitions`. It is not `overloaded_partitions`, which refuses writes if any replica says so: one slow replica must not
stop writes that its peer keeps up with.

With a broker that holds a write for up to half its timeout while every responsive replica of a lane reports its partition, the
same import (one run, on the same shared cores) was acknowledged in 47.3 s and searchable after 50.3 s. The watermark, sampled
every 2 s, was at most 2.3 s behind, and above 2 s in 3 of 24 samples. So this bounds the lag, but not yet within 2 s: writes
that are already admitted still have to be applied.

## Wrong guess

A subscription first counted as current only when it received a recent batch. One that started at the latest cut of an idle log
was then never joined with the others. It is now judged by its position.

## Splitting a large vector call

Since the [merge tree](merge-tree.md), the reader splits the call (`CallSplitter`), and not the broker.

A batch runs on one thread, and all its searches finish together. At 10M documents a search costs several milliseconds, so a batch of 32
would use most of the 150 ms while the reader's other threads are idle. This was calculated, not observed.

| Option | Why, or why not |
|---|---|
| Limit a batch by its duration | Batches of 4 cost 1.6 times as much for each search as batches of 32 |
| The reader splits a call by partition | Each part would need the full depth, because only the broker can ask again |
| The broker splits above a number of partitions | My first version. It would not have split 10M documents on the default 8 partitions, and would have split a tiny collection on 200 |
| **The broker splits by the rows that readers report** | It reuses the shallow depth, the second round and the hedging of a wide query |

A part has at least 2^20 rows, and a reader gets at most eight. Results cannot change, because each partition's hits are defined by itself.
With it, 10M documents on 24 cores had a p99 of 62 ms at 1,960 queries/s, and failed only when 21 cores were busy. There is no run without it,
so its gain by itself is not measured. One partition of 15M rows still runs on one thread.
