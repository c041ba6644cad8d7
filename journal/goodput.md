# Goodput on one machine: the costs around the lanes

## Problem

The first cluster run of `whole-corpus` at 1M documents refused 6% of 600 queries/s. Per query, the log and controller took
2.4 core-ms, the brokers 1.9, the keyword readers 2.0 and the vector readers 2.6, although each lane alone needed under 1.
The lanes' own changes are in [keyword-lane.md](keyword-lane.md) and [vector-lane.md](vector-lane.md). This entry has the rest.

## The machines misled us

We compared six configurations on six virtual machines of the same type. One, with the serial collector and a 32 MB young
generation, did 1,000 queries/s on 2.4 cores, while the others failed at 700 on 5.8. A young generation that fits in the cache
was a convincing explanation, and it was wrong. With G1 on the same machine the cost was 2.6 cores, and the serial collector
on another machine was as slow as G1 had been. A one-line Python loop took 0.32 s on the fast machine and up to 1.0 s on the
others: their hosts were busy.

So only runs on one machine can be compared, and most pairs below are single runs on busy ones. They show direction, not size.

## What we tried

| Change | Observation | Kept |
|---|---|---|
| G1 with huge pages, for the parallel collector | Young collections had paused log nodes for 421 to 641 ms in a bulk load, which caused elections | Yes |
| Serial collector, 32 MB young generation | 2.4 cores against 2.6 at 1,000 queries/s, on one machine. But full collections paused a reader for 250 to 300 ms | No |
| No Raft message for a new commit index; cuts 40 ms apart, not 20; no directory listing on each append; C1 only on log nodes | Together: log and controller from 1.74 to 1.06 cores. The listing was 3% of a log node's profile | Yes |
| C1 only on log nodes, by itself | After five minutes of load it costs more: 1.07 cores against 0.68. It removes 0.4 cores of compilation from the first minutes | In `cluster up` only, where start-up and idle cost matter |
| One Netty event loop a process, not two | Log and controller from 1.07 to 0.77 cores | Yes, scaled with the cores |
| Idle cuts every 400 ms, heartbeats every 1 s, reader progress every 150 ms, with the changes above | Idle cluster on 2 cores from 0.91, 0.67, 0.70 to 0.57, 0.38, 0.31 cores, in three 20 s windows after the start | Yes |
| Search threads at nice 5 | Write p99 at saturation 136 to 144 ms against 286 | Yes |
| Compiler threads at nice 5 too | Query p50 of 275 to 789 ms in the first minute: compilation starves | No |
| 2 partitions and a 10 s flush interval, for 4 and 30 s | 2% refused at 800 queries/s against 34 to 39% | Yes. Not separated from each other or from the machine |
| All brokers prefer one replica for each snapshot | Meant to double the readers' batches. Not separated from the machine | Yes |
| The write batcher's thread no longer wakes for each record | That thread went from 0.09 to 0.04 cores at about 2,000 writes/s | Yes |

## Congestion collapse

With a 45 ms latency target and a minimum of 8 concurrent reads, one overloaded cluster answered 300 queries/s while it used
5.3 cores. Admission control had cut the concurrency to its minimum. That shrank the vector lane's batches, which tripled its
cost per query, which kept the latency above the target. At the same time a reader that was merely waiting out its 20 ms batch
interval looked silent after 25 ms, so brokers sent its calls to the other replica too: about 2,500 failovers on one broker in
a run with no fault. The target is now 60 ms, the minimum 16, and the least hedge delay 50 ms.

The collapse is smaller, but not gone. We ran the baseline and commit `3c7aed6` alternately, three times each, on 8 cores of one
machine (seed 7, 10 s of warm-up, 25 s measured). Neither passed at an offered 1,600 queries/s:

| Median (range) | Baseline | `3c7aed6` |
|---|---|---|
| Answered queries/s | 533 (474 to 571) | 662 (650 to 747) |
| Cluster CPU for each answer, with writes and refusals (ms) | 11.3 (10.2 to 12.8) | 8.4 (7.6 to 8.7) |

Both left 2 to 3 cores unused. The 540 answers a second at an offered 3,200 are what two brokers at the minimum of 16 give at
60 ms. One side-by-side run supports that: with a minimum of 64, refusals at 1,500 queries/s fell from 23% to 2%, and at 1,100 from
20% to 7%. We did not adopt it: write p99 was 183 to 204 ms, and a cluster that really serves only 300 queries/s would then admit
reads that take over 200 ms. The limit should follow the readers' queueing delay, not the whole latency, much of which is
fixed waits that a lower limit cannot shorten. [admission.md](admission.md) has what replaced it.

## What is left

The broker's profile is flat: about 40% is the kernel (sockets and thread wake-ups), and no method of ours is above 6%. Raft
still uses one unary call for each append; the early experiments put a stream at two thirds of that cost. JIT compilation in ten
JVMs takes 2 cores or more for the first minutes on a slow machine, and an ahead-of-time cache is untried.

## A cold start on two cores

On two busy vCPUs the first search after `cluster up` missed its 1 s timeout, and so did 14 to 48% of those in the next 15 s.
Lower compiler priority, no thread priorities, C1 everywhere and the serial collector did not change that. The readers' warm-up
was 2 s of wall time, in which a starved thread compiles almost nothing. With 15 s, and C1 in the brokers and the indexer, the
first search succeeded and 1 of 108 failed. The warm-up now runs for 2 s of its own CPU time, and 20 s at most.
