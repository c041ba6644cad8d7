# The background budget

## Problem

`CpuBudget` read `/proc/stat`, which in a container counts other tenants, and three classes decided when it applied. None had a gain measured by itself.

| Mechanism of release 0.3.0 | Now |
|---|---|
| `CpuBudget`, `CpuUsage`, `DrainPacer` and its smaller buffer, `BacklogGate` and its thread | `BackgroundBudget` |
| `RestartPacer` | Deleted. The log is replayed on a quarter of the cores until it is current; not measured by itself |
| `TimeSlices`, the compiler's nice value | Deleted |
| Nice 10 for background threads, nice 5 for searches | Still there, without a shown gain; see below |
| `PartitionIndex.deferManifest` | Kept: it makes a drain linear instead of quadratic |
| The scrubbers' byte rates | Kept: a scrub never ends, so it would take the whole budget |

## Design

A process has one token bucket. A task is charged for its thread's CPU time and for its fsync waits after each 2 MiB that it writes. The rate is the
share of time that the process's own searches leave, as in [write-credits.md](write-credits.md), and at least an eighth. No pause exceeds 500 ms. The
first load of a replica is exempt, and an indexer has all of its cores.

I rejected permits, because a stalled download would hold one, and a task that yields one inside a monitor can deadlock. `SCHED_IDLE` guarantees no
progress, and a thread cannot leave it without a privilege.

The first version gave a reader its cores minus twice its searches, at least a quarter, and ignored the disk. In the drain of 30 million rows it
never limited anything: four readers downloaded at once on 2 cores beside the indexer's 2.5, and took the 16 cores from 11.1 to 15.2. The write p99 then
stayed at 200 to 500 ms for a while, which I attribute to the disk. With the final rule, installations took 0.2 cores in total in the worst part of a drain
of 8 million rows on 6 cores. **The budget's gain by itself is not shown in alternating runs,** and the full size was not run again.

When its parameter changed from reserved cores to a spare share, the indexer kept passing 0 and got an eighth of its cores. No test noticed; a slow drain did.

## Thread priorities

A script changed the scheduling attributes of a running cluster's threads in alternating 14 s windows: 200,000 documents, a flush every 2 s, 1,700
queries/s on 6 cores. Each figure is a window's median of the p99 of each second, in ms.

| | Queries | Writes |
|---|---|---|
| Nice values and short slices | 66; 51; 53; 60 | 87; 87; 82; 79 |
| No short slices | 46; 67; 52; 49 | 83; 94; 89; 94 |
| Background threads at nice 0 | 79; 49; 46; 46 | 91; 82; 83; 79 |
| Background threads at `SCHED_IDLE` | 72; 43; 79; 54 | 86; 78; 82; 76 |
| Searches at nice 0 | 58; 45; 62; 49 | 90; 81; 88; 82 |

All ranges overlap, so `TimeSlices` is gone. With two overloaded readers on each of two cores, a window refused 800 to 6,000 queries as built, 2,400 to
4,200 with background threads at nice 0, and 400 to 2,700 with searches at nice 0.

On 16 nearly saturated cores, a nice-10 indexer thread waited 0.4 to 1.1 times as long as it ran, and a nice-5 search thread 1.3 to 2.9 times. A weight
only divides one core: the long task keeps its core, and waking threads queue on the others. The nice values remain only because every scenario run had
them. Removing them is the next experiment, beginning with that of searches ([done since](bugs/searches-yield-to-compilers.md)).

The indexer's nice value is gone, because it stopped progress. With a whole cluster under `verify` on 2 cores, its tasks ran for 1.3 s and waited 60 s for a core, and
`ClusterTest` saw no merge in three runs of three. At nice 0 it passed three of three. The effect on query latency was not measured.

## The flush that took 40 s on 3 cores

I expected starvation at nice 10. A thread dump showed `ProductQuantizer` in the Vector API's Java fallback: below 4 cores, `cluster up` gave the indexer
no C2. Flushing 74,000 three-word documents took 35 s, and 5 s with C2 and some other changes, in single runs on a busy machine.

## What remains

An indexer cannot see the searches of other processes on its machine. On 6 shared cores its drain takes 1.3, which saturates a cluster at 70% of its
goodput. Its own threads' waiting time is a weak signal, and an import raises it too. Readers could report their spare share through the controller.

## Why long trials fail below short ones

`real-text` passed 1,657 queries/s for 5 s, and failed 1,483 in a trial of 40 s, with `steady_state`. I suspected that paced flushes fell behind. That was wrong:
a failed trial stops early, before its third merge, so it always fails that gate too. The late seconds were those in which a merge ran or was installed.
Sampled each second at 2,700 `whole-corpus` queries/s, the indexer's tasks took 0 to 1.0 of the 8 cores, and the readers' seals, merges and installations 0 to 0.7.

I then paced regular flushes too, with at least an eighth of the indexer's cores, and gave consecutive partitions distant flush phases.

| `real-text`, 1,450 queries/s, AVX2, a shared host | First pair | Second pair |
|---|---|---|
| Unchanged | 5.0% refused | p99 95 ms |
| Paced | 5.1% refused | p99 327 ms |

The host's speed differed by 15% between the pairs, which is more than the expected gain of 6%. With no gain shown, the change is not kept.
