# Latency at light load

## Problem

The first `bench operations` run (1M documents, 8 cores) showed the same 29 ms p50 for a write, a document count, a page of
changes and a collection creation. Each needs a cut, and the sequencer allowed one every 40 ms after a burst of ten. The pacing
saves CPU under load, but a sequential client gains nothing from it: it was held to 25 requests a second.

## Options

| Option | Result |
|---|---|
| A shorter interval for all cuts | Not tried again: the cut rate is the main fixed CPU cost under load (see sequencer.md). |
| A deeper bucket | Not built. It would speed up a short benchmark and leave a sequential client at 25 a second. |
| A cut costs 10 ms for each request that it serves, at most 40 ms | Chosen. Below 100 requests a second cuts are unpaced; above, batches grow until the interval is 40 ms again. |

One-document writes, one 8 s run each (20 s at 200 a second, which ran first), on JVMs that had just started, so the cores include
JIT compilation. Only the controller's jar differs.

| Writes | Fixed: p50 ms; cores | By request count: p50 ms; cores |
|---|---|---|
| Poisson, 10 a second | 13.8; 0.86 | 13.9; 1.01 |
| Poisson, 60 a second | 50.2; 2.26 | 14.7; 3.04 |
| Poisson, 200 a second | 62.9; 3.34 | 64.3; 3.35 |
| One sequential client | 40.0 (25 a second); 1.32 | 11.8 (83 a second); 3.49 |

The price is CPU between 25 and 100 requests a second. My first version kept the bucket's depth of 400 ms, which then held 40
cheap cuts; the pacing test caught it, and the depth is now ten cheap cuts. A comparison on an overloaded machine showed no
difference, because there a commit took longer than the interval.

The 12 to 14 ms that remain are two Raft commits in sequence, the shard's and the sequencer's. A collection creation, which has
one, takes 6 to 7 ms. The 10 ms target is missed.

## Command start-up

p50 in milliseconds, from separate runs on the same machine:

| Change | `status` | `search` |
|---|---|---|
| None | 1,146 | 1,360 |
| A class-data archive, and C1 only | 665 | 805 |
| Also register only the subcommand that runs | 568 | 698 |

## Pages of 1,000 hits

With `limit` 1,000 at 1M documents, p50 was about 55 ms and p99 about 250 ms in every mode.

The p50 was mostly waiting. `explain` showed 13 to 23 ms in the fetch, and a profile showed little CPU there. The broker fetched
256 ids a round, one round after another, and a reader queues a fetch of over 128 ids behind its paced searches. Rounds now have
128 ids, four run at once, and a large response leaves through a 64 KiB buffer. I measured those changes only together, on a
loaded 32-core machine:

| Operation | Before: p50; p99 | After |
|---|---|---|
| Keyword, `limit` 1,000 | 44.5; 54.7 | 12.5; 28.0 |
| Get of 10,000 ids | 216.8; 294.1 | 91.3; 149.9 |

The p99 is not fully explained. On the virtual machine it stayed after that change:

| Client | Keyword, `limit` 1,000: p50; p99 |
|---|---|
| The benchmark, with ZGC and a growing heap | 49.5; 250.5 |
| A Python client on the same cluster | 23; the slowest of 214 took 69 |
| The benchmark with a pre-touched 2 GiB heap, in a later run on a newer build | 16.0; 26.6 |
| On a second machine: ZGC twice; G1; pre-touched | 39.0; 53.8 and 15.2; 23.9. Then 15.0; 20.8. Then 15.3; 29.6 |

So the delay depends on the client's process. My guess is the first touch of new heap pages in a virtual machine. I had first
suspected a 200 ms TCP timer, but the kernel counted no window probe, and no new timeout across the slow run.

## Type-ahead

The first version took 30.8 ms at p50 and 38.2 ms at p99 for a one-letter prefix at 1M documents. Expanding the prefix was 53 of
the 63 percentage points that the reader spent searching. Readers now cache the rows of a short prefix.
