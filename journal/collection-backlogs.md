# Requests at the limits

All figures are single runs on a busy shared machine (load average 30 to 55 on 32 cores).

## Problem

A reader applied each write request on its log subscription's thread. A patch indexes its document again, so a request of 500 KB can
mean 10 GB of work. One patch of 10,000 documents of 25 KB made the other collections `too_stale`.

## Options

Only the last was built. The others are rejected by reasoning.

| Option | Why not |
|---|---|
| Refuse a patch of too many bytes | Lowers a documented limit, and a 16 MiB upsert of distinct tokens still takes seconds. |
| Let a patch share the old row's text and postings | Best for patches, but changes both lanes' layouts, and does nothing for large upserts. |
| Index the request before it commits | A second commit phase, and a concurrent write invalidates the result. |
| A subscription for each partition | Collections share partitions. |
| Fork the partition's index for the collection until the next flush | Opens every segment again, and never ends while indexing is paused. |
| **A watermark for the collection** | Chosen. No request or snapshot spans collections, so their order is free. |

## Backlogs

A large request and its collection's later ones wait in temporary files, and a background task writes each file as a run. A queue on
the heap would have to block the subscription after a few 16 MiB requests. The subscription also sums a collection's work over each
batch, because 256 patches of one 1 MiB document, or one request spread over 200 partitions, have no large part.

Deletes and replacements are cheap to apply, but the next query subtracts every ended row's term vector on a search thread. One ended
row in 32 therefore counts as work, and the task does that subtraction before it advances the watermark.

A late run overlaps older runs in time, which broke five assumptions:

| Assumption | Now | Found by |
|---|---|---|
| A segment's rows end in timestamp order | Each collection has its own end log | Reasoning |
| A merge may store any end within its inputs' range | Only an end from the inputs' own operations | Reasoning |
| The runs have every operation through the last one's end | The checkpoint lists only the prefix for which that holds | Reasoning |
| No two runs have the same `through_ts` | List order breaks ties. I missed one place that reversed the list | 25 of 400 simulation seeds |
| The newest source with a client version has the highest | Not if that record is hidden and a manifest has overtaken the backlog | 1 of 400 seeds |

With the batch threshold lowered to 400 bytes, so that ordinary writes took this path, 60 s of `verify` with four reader kills checked
7,555 writes and 3,903 answers without a violation. One read got `too_stale`.

Below, a neighbour wrote, searched with `min_ts` and searched without it, in a loop. The cluster had eight partitions, one reader a lane
and 1 GiB heaps. Times run until the large collection is searchable.

| Load | 0.3.0: time | Neighbour's refused searches | Now: time | Refused |
|---|---|---|---|---|
| 20 writes of 10,000 small documents, six at a time | 6.1 s | 0 of 54 | 7.5 s | 0 of 93 |
| 20 writes of 15 documents of about 1 MB, to one partition | 10.1 s | 8 of 56 | 7.6 s | 0 of 177 |
| One patch of those 300 | 5.7 s | 5 of 60 | 7.2 s | 0 of 226 |

I did not run 10,000 documents of 1 MiB, for lack of disk.

## Memory and threads

`LimitsTest` runs each limit at 448 MiB of heap. I changed the first six rows after reading the code, and did not measure them one by
one. The test then found the last two.

| Cause | Change |
|---|---|
| An attribute block ended only at 32,768 rows | It also ends at 24 MiB. The directory's unused high bits hold the missing rows, so old files need no second reader. |
| Merges were sized by rows, so a few small writes rewrote large documents, even on the sealing thread | Bytes count too. |
| Heads had 24 MiB for each partition, however many there were | Together they have a third of the heap. |
| A facet parsed a row again for each of its long strings | Once for each row. |
| A response can have 20 MiB of attributes or 70 MB of facets, and arrived before any reservation | The reader refuses it until the read holds one of the broker's few permits. Facets stay serialized, and are parsed one at a time. |
| 256 slow searches in one batch could take every admission permit and search thread | Other collections keep some permits and one thread. |
| Large responses filled a reader's stream buffer, and the neighbour got `overloaded` | Only collections with over 1 MiB in the buffer are refused. |
| 256 highlighted pages of 1 MiB documents ended the broker | Reservations include the next round and G1's rounding of large arrays, and a first large document needs a permit. |

## Batch requests

A second pass put the same work into one `/v1/batch`, with 448 MiB heaps, four processors a process and one reader a lane. Each of the
neighbour's clients searched every 50 ms.

| One batch of | Neighbour's refused searches | Cause | After the change |
|---|---|---|---|
| 16 upserts of 990 KB of Han text | 2 of 69 | A log batch ends at 2 MiB, so requests under 1 MiB never reached 3 MiB. | 0 of 114 |
| A patch of a 900 KB document in each of 100 collections | 11 of 88 | The 3 MiB applied to each collection. | 0 of 176 |
| 256 slow phrase searches, beside four clients | 50 of 902 | No collection had every thread while the neighbour's own batch ran, so its next search was refused. | 0 of 767 |
| The same on two collections | 145 of 213, with one client | Both reserves knew one busiest collection. | 0 of 726 |

`DeferralPolicy` now bounds the sum, and lowers the bound while the reader lags. A bound that is always below 2 MiB would send
ordinary bulk loads through backlogs; I did not build that. Replacing the reader's busiest collection with a share of the queue for each
only moved the refusals to the broker (169 of 507), so its reserve now goes to any collection with under half of the others' mean.

A patch that needed more than the free disk space failed its partition's subscription once a second, and the neighbour lost 8 of 57
reads with `min_ts`. The backlog's task now retries by itself, and it lost none of 230.

## Upserts without a vector

The vector lane encodes and stores a zero vector for an upsert that has none, but its work was estimated from the request. With 1,536
dimensions, 10,000 short upserts stayed under the 1 MiB limit and indexed 61 MB on the subscription's thread. They now count their vectors.

A neighbour searched during eight such requests, three times before the change and then three times after it, on a busy shared machine:

| | Searches | `too_stale` | Slowest search of each run |
|---|---|---|---|
| Before | 507 | 3 | 1.00, 0.92, 1.00 s |
| After | 840 | 0 | 0.05, 0.03, 0.01 s |

## What remains

- Three requests with a million distinct attribute names each became searchable 22 s after the last one. The neighbour lost no search.
- With slow searches on eight collections, the neighbour still lost 8 of 304 searches. A count of calls cannot tell eight slow
  collections from cheap ones; that needs queues that are fair by cost.
- A batch of 50 queries with 22,500 excluded phrases each delayed a neighbour's search in the broker by 2 s.
- A keyword block with ended rows keeps 2 bytes of heap for each distinct term, which is unbounded for gigabytes of random text.
  Deleting 2% of 54 MB of random five-digit tokens left 14 MB of such counters.
- An indexer flushes a partition in timestamp order, so a large patch delays the flush, though not the reads, of its neighbours.
