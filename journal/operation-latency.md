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

## Not explained

With `limit` 1,000 at 1M documents, p99 is about 240 ms in every mode, against a p50 of 50 ms. I did not profile it.
