# The read queue

This replaces the policies of [admission.md](admission.md) and [reader-scheduling.md](reader-scheduling.md).

## Problem

Admission held the p90 of the whole latency at 110 ms, so it took network and service time for congestion: with 150 ms of round trip to the readers it refused
66% of 300 queries/s. Its shares counted calls, not their cost: beside batches of 14 MB of phrases, 38% of another collection's searches failed. The readers' pacing
added 10 to 20 ms to the median at moderate load.

Unless a section says otherwise, figures are from one shared 8-core VM, with 6 cores for the cluster and `whole-corpus` at 1M documents. Its speed drifted by
about 40% within the hour, so most variants were switched inside one running cluster. Trials lasted 6 to 15 s.

## Design

The rejected options in this table were rejected by reasoning; they were not built.

| Question | Choice | Rejected |
|---|---|---|
| Where to refuse | At the root, before any reader works | On readers: if each of 400 refuses 1%, 98% of the reads fail |
| Signal | Waits that readers and stream ends measure | Latency minus its minimum, which cannot tell a longer round trip from a queue |
| Control | A window, which limits itself when results stop | A refusal probability, whose feedback is as late as the queue is long |
| Windows | One for each collection, and a shared one | Only shared: a slow collection holds every permit. Only for each collection: thousands of small ones are never limited |
| Long calls | Another thread starts after 4 ms, and the kernel preempts | Yield points in every search loop; a missed one blocks a core |
| Batches | What arrived during the previous turn | A timer; see below |
| Burst or overload | A read that has waited half of its timeout proves overload | Estimates of the peak rate, which mistook a lost broker for a surge |

`InboundStream` keeps its 16 MiB buffer with 1 MiB for each collection. It bounds memory while a broker does not read.

## What failed on the way

| First version | Observation | Change |
|---|---|---|
| Shedding ended after 200 ms, and with a collection's last read | It restarted in 4 of 15 seconds, each with a p99 of 550 to 600 ms | Both last 1 s |
| One target of 20 ms, gain 0.25 | Steady p99 at 7,500 queries/s: 157 and 162 ms. With a 10 ms target 126 and 124; with gain 0.1, 142 and 137 | 10 ms while shedding, gain 0.125. The 40 ms otherwise rests on two trials with 60 ms, which refused a third less at 2,800/s |
| Large queries were refused at once | 128 clients repeated them, and JSON parsing filled the carrier threads: a neighbour's p99 was 2,261 ms | Parsing on platform threads and a refusal delay by size, together: 101 ms |
| Only the readers' queues and the root's threads counted | With saturated brokers (below), up to 17% of the reads timed out | Event loops and mergers report their delay |
| A merge took the largest delay | One of many readers is always stalled. In a simulation of 400, stalls of 30 or 60 ms kept refusing 50% or 93% after the overload had ended. 8 real one-core readers admitted 700 of 900 queries/s with idle time left | The mean, or the maximum minus 60 ms. The simulation refuses nothing |
| A vector batch had 16 ms or 16 searches | On 15M rows that is about 2.2 core-ms a search, against 0.8 at 128 (estimated) | The queue is divided among the free cores, and the excess counts as delay |
| Two writes in flight for each read | On 16 cores, 10,300 writes/s were accepted, with a p99 of 743 ms, and answers had 340 ms | The ratio falls with the square of the admitted share |
| No limit until the first report of delay | A surge started over a second of work | 256 plus the last second's reads |
| That bound from the first read on | At a round trip of 450 ms the simulation refused a quarter of the reads | It starts from the reads in flight at the first result |
| Deferred reads kept waiting during shedding | Over 1% of a 65 s run was answered late: p99 295 ms, although 62 of 66 seconds were under 150 | They are refused when shedding begins |

These changed nothing beyond the noise under overload, in two trials each: no hedges, no preferred replica, a shorter wait at the broker, and a second vector thread
only after 12 or 16 ms. Parsing large writes on platform threads did not help a neighbour during an import (p99 305 and 182 ms, against 182 and 141).

## Old against new

Two builds that differ only in this change, up to the event loops' delay, ran alternately. **The median fell, but a higher goodput is not shown:** the old build's own runs differ more than the builds do.

| Queries/s | Old | New |
|---|---|---|
| 1,200: p50 (ms) | 33; 42; 30 | 17; 19; 19 |
| 1,200: readers' cores | 2.2; 2.9; 1.9 | 2.8; 2.9; 2.9 |
| 1,600: p99 (ms) | 122; refused; 97 | 139; 231; 140 |
| 2,000: refused pages | 0; 6,133; 0 | 1,079; 1,247; 670 |
| 2,800: answered a second | 2,406; 2,148; 2,340 | 2,361; 2,361; 2,491 |
| 2,400: busy cores of 6 | 5.6; 5.1; 5.3 | 5.7; 5.6; 5.4 |

In one earlier pair the new build answered 2,622 pages/s without a refusal, where the old one refused 24%.

Without pacing, batches are smaller below saturation, so a query costs more CPU there. At saturation the costs are within a tenth. A fixed 12 ms wait before each vector batch, in three alternating trials at
2,000 queries/s, used 1.69, 1.75 and 1.96 cores against 1.92, 1.84 and 2.00, with a p99 of 136, 186 and 520 ms against 210, 151 and 339. It was not kept.

## Fairness

[The runs of 0.6.0](scenario-runs-of-0.6.0.md#benchmarksfairness) have the new figures, whose build also has faster lanes. The old policy gave 17 to 47 ms beside facets, phrases and `exact`, so those
floods did not show its fault. It failed 3 of 962 searches beside slow batches, 376 of 978 beside phrase batches and 18 of 982 beside long queries.

The bound is about one time slice of the kernel for each thread that a search wakes on busy cores. The goal of twice the idle p99, 9 ms, is missed. A collection that floods one-core readers with
8,192-token queries gets only about one answer a second itself.

## A long round trip

A proxy on loopback delayed each direction between brokers and readers by 75 ms, from one instant on; 20,000 documents on 8 partitions, 20 s at 300 queries/s.

| | Refused | p50; p99 (ms) |
|---|--:|---|
| Old, on a busy 32-core machine | 66% | |
| New, on the same | 0 | 315; 383 |
| New with mergers, on the same, when its p50 was 144 ms without the delay | 52% | |
| New with mergers, on the VM | 0 | 469; 538 |

The hedge delay is at most an eighth of the timeout, so such a cluster always spends its hedge budget of 5%.

## Saturated brokers

`benchmarks/fan-out --brokers 4 --partitions 60 --set readers_per_merger=30` on all 8 cores, at 6,000 queries/s, about twice the capacity. Three alternating trials:

| Mergers' silence timeouts | Messages a query | Answered pages/s | Timeouts |
|---|---|---|---|
| 60 and 100 ms | 14.6; 14.9; 15.6 | 1,780; 2,100; 1,700 | 1,032; 1,380; 1,901 |
| 200 ms longer | 13.0; 12.4; 13.5 | 2,340; 2,620; 2,340 | 235; 0; 563 |

So the guess in [merge-tree.md](merge-tree.md) was right: late heartbeats make roots replace healthy mergers, which adds load. `HeartbeatJitter` extends the timeouts only while heartbeats are late, so a healthy
cluster still replaces a merger after 60 ms. Fixed windows of 32, 64, 128 and 256 a broker answered about 1,900, 2,300, 2,600 and 1,500 to 2,700 pages/s, in 63, 105, 185 and 340 to 690 ms.
With both changes, three trials answered about 2,300 pages/s with one timeout in all, at 12.4 to 13.2 messages a query.
The old admission did not collapse at this size either: it answered 3,800 pages/s when the VM was faster, and was not alternated with the new one. The full size, with 10 brokers, was not run again.

## The scenarios

Every run that was started; p99 in ms. The 16-core goodput of 4,700 was searched in the first run, and the 6-core figure of 2,000 is an estimate.

| `overload` | Answered a second | Answers | Refusals | Acknowledgments |
|---|--:|--:|--:|--:|
| 16 cores, before the limits on surges and writes | 4,051 | 340 | 105 | 743 |
| 6 cores, with them | 1,862 | 295 | 139 | 125 |
| 6 cores, deferred reads refused when shedding begins | 2,228 | 121 | 160 | 125 |
| 16 cores, the same; its virtual CPUs waited 104 s for the host | 4,275 | 229 | 46 | 165 |

None passed. On 6 cores the misses probably come from the half second before shedding begins, which is 0.8% of the run. On 16 cores, without AVX-512 VBMI, nearly every second misses too, and I did not
find out why. My guess is the vector batches: about 1 ms a search there, and the first 16 searches of a batch count as no delay.

`reader-kill` on 16 cores passed all four runs without a refusal, with a p99.9 of 111 ms on the first build, and 118, 109 and 114 ms on the last.

## Open

- A merge's mean dilutes one saturated merger by the number of mergers.
- Giving a flow its next thread after 16 ms, not 4, saved a tenth of the readers' CPU on a busy machine. That wait would have to be left out of the reported delay, or it could sustain shedding.
- A neighbour's own long query waits for a thread while other collections' long queries have them all.
