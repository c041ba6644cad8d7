# The three failures at scale

Unless a section says otherwise, every figure is from one run of `benchmarks/failure` on an 8-core, 32 GiB VM that also ran the replayer. The VMs were not
equal: one Python loop took from 0.05 to 0.18 CPU seconds on them, and the goodput on the cursor corpus was 4,428 on the
fastest and 1,246 on a slow one. Other changes also landed between runs. So only large differences below
mean anything. The current results are in [docs/failures-at-scale.md](../docs/failures-at-scale.md).

## The naive designs

Each is a patch in `benchmarks/naive/`.

| Design | Naive | Product |
|---|---|---|
| Global minimum watermark, one replica slowed | Staleness p99 903 ms, query p99 473 ms | 68 ms, 72 ms |
| The same, a partition's replicas frozen | 1,139 of 3,778 queries that do not need it refused; staleness p99 1,469 ms | 0 of 4,202; 45 ms |
| Immediate deletion | 30,601 cursors, that is all, fail on page two; 4.7 kB of disk a document | None expires; 9.1 kB |
| Scanned deltas | Heap 382 MiB at 356,000 rows; a keyword reader dies of `OutOfMemoryError` before 3 million | 51 MiB at 30 million |
| The same, reader CPU a query against merged data | 1.7 times at 356,000 rows | 1.3 times at 30 million |

The watermark rows are from one VM, at 315 and 342 queries/s. The scanned delta is flattered, because a head is indexed.

## What broke at full size

**A slow log shard kept getting writes.** The writer avoided it for 1 s after a late batch and then tried again. In the writer's
simulation, a shard with 500 ms commits made 714 of 24,000 writes late. The penalty is now 100 times the delay, up to 30 s,
which gives fewer than 240. The batch that meets the slow shard still takes about 4 s.

**A flood on one partition aged all 200**, because a reader has one log subscription. Four connections wrote batches of 1,000
back to back:

| Step | Flood, documents/s | Refused queries | Query p99 | Staleness p99 |
|---|---|---|---|---|
| No admission, 199 queries/s | 48,000 | 3,469 of 5,929 | refused | 1,874 ms |
| Writes held while readers lag; the partition gets its own subscription at a low priority; 342 queries/s | 25,000 | 337 of 10,718 | refused | 756 ms |
| `FloodPacer`, 350 queries/s | 4,100 | 0 of 11,370 | 131 ms | 49 ms |

I expected the low priority to be enough. It was not: a hold that ends when the lag ends keeps the readers saturated, and 200 ms
of feedback delay lets in half a second of work. The pacer cuts the partition's rate for large writes to a quarter and doubles it
every 20 s. The price is a slower bulk load into a collection of one partition; loads of several partitions are not paced.

**Later pages cost more than first pages.** Refusals began 60 s into the cursor run. A reader restarted at the same moment, and I
blamed it for two runs. A profile showed 75% of the keyword reader's search time in the BM25 counts, which an old snapshot corrects
for every row that has changed since. The cursor now carries the statistics. On one VM, most seconds after the first minute had
refusals before, up to two thirds of their queries (735 queries/s), and 130 of 109,316 after (582 queries/s; each rate is 70% of the goodput measured just
before it). Two later runs on other VMs refused 2,681 and 4,523. A first page with an old `snapshot_ts` still pays that cost.

**A restarted reader replayed its whole delta**: 162 s for 30 million rows, during which 31% of the queries were refused. It now
keeps a checkpoint of its runs, and serves after 11 to 13 s.

## A restarted reader

A restarted JVM is slow, and it takes cores from the peer that now has all its load. Raising its share over 30 s was not enough.

| Step, `pinned-cursors` at 1,010 to 1,100 queries/s | Failed pages | Query p99 |
|---|---:|---:|
| Share raised over 30 s, JIT at nice 10 | 577 | 295 ms |
| Cold readers get copies of calls; one C2 thread; queues wait 3 s, not 0.5 to 0.7 s | 0 | 53 ms |
| Two later builds on another VM | 0 and 0 | 70 and 68 ms |

With the copies alone, the second keyword restart still refused over 1,000 queries, but a profiler was attached then.

- **Copies of calls.** The broker sends a cold reader at most two copies at a time and discards the responses. After 1,000 timely
  ones, or 20 s, its real share starts to grow. This warms it on real data and queries, and no read waits for it.
- **Nice 10 does not protect a thread at nice 5.** During a restart the peer's search threads ran 15% of the time and waited for a
  core 45% of it, while the new JVM used 2.7 of 8 cores. In a test of 12 threads on 3 cores, a search-like thread waited 1.5 ms for each
  wake-up beside nice 10, 0.8 ms beside nice 19 and 0.55 ms beside `SCHED_IDLE`; a longer slice changed nothing. `SCHED_IDLE` cannot
  be undone, and would starve the JIT of a saturated cluster for good. So the local cluster has fewer compiler threads, at nice 15,
  and the synthetic warm-up is background work.
- **The broker needed no change.** In these three runs, its restarts took one second's query p99 above 150 ms.

At 1,585 queries/s the scenario still fails, with 1,786 failed pages (a profiler ran for 10 s) against 3,221 before these changes
to the JIT. That is 70% of a goodput of 2,264, which one search found on that VM with the earlier build. The search runs only first pages on a smaller corpus, and in the run itself the
BM25 counts of old snapshots take 30% of a keyword reader's CPU, so one reader and a starting JVM no longer fit in 8 cores.

The passes above owe much to low goodput searches, which single trials with a high write p99 had cut short. The final build found 1,870
to 7,638 and failed all four runs, with 4,922 or more failed pages even at 1,309 and 1,446 queries/s. That is worse than the run at 1,585; I
did not find out whether the VMs or a later commit caused it.

## Restarts, with the replayer on its own cores

I sampled `/proc/PID/task/*/schedstat` of every node each second, which gives each thread's running and waiting time. The goodput
search now repeats a failed trial: one stall had ended a search at 1,006, on a corpus where the search on a second VM found 2,730.

| Step; 6 cores, 1,911 queries/s, one VM | Refused | The restarted vector reader, in its first seconds |
|---|---:|---|
| Paced copies of calls ([warm-start.md](warm-start.md)) | stopped early | Searches 1.1 cores |
| No early hedge to a cold reader; a warm reader that trails briefly is preferred | 12.3% | Searches 0.4 cores |
| Old snapshots are recounted | 4.5% | Log application 0.9 to 1.5 cores, C2 0.25 |
| `RestartPacer`; a recurring queue is shed later | 11.3% | Log application 0.1 to 0.2 cores, C2 0.45 |

- **Real calls leaked to the cold reader**, from the code through hedges and through `min_ts` reads when it was ahead of its busy peer.
- **Its log application ran the Vector API uncompiled**, at normal priority, and starved its own compiler. `RestartPacer` gives it a
  `CpuBudget` for 20 s. That removed the cost, but the run as a whole was worse. A second cluster ran on the VM for part of that run's
  load and warm-up, and I did not repeat it, so the pacer's net gain is not shown.
- **A first page at an old snapshot** corrected the BM25 counts row by row, with mispredicted branches, inside the block's monitor: 29% of
  the surviving keyword reader's CPU, for at most 42 of 1,911 queries a second. `OldSnapshotCounter` intersects the postings with a bitset
  outside the monitor, and takes 15%. Most of that reads commit timestamps.
- **The survivor can use its peer's cores.** It has threads for half the machine, and they ran 0.77 cores while they waited 1.9. With
  the 6 cores over 90% busy, they get no more from the scheduler.
- **Six cores are too few.** A node restarts every 30 s and compiles for about a minute, so the compilers alone take about one core.

| 26 cores, 6,801 queries/s | Refused | Where |
|---|---:|---|
| Release 0.2.0 | 3.7% | 22 s after the first broker kill; 5 s after the first keyword restart |
| All of the above but the recount | 9.0% | 21 s after each broker kill; 5 s after the first keyword restart |
| With the recount; stopped after 123 s | 5.2% | 22 s after the first broker kill |
| The loss of a broker is no surge ([admission.md](admission.md)) | 0.21% | 3 s after the first vector restart |

The small machine had hidden the largest cause, a false overload with idle cores. What I took for the keyword restart was the start of
the old-snapshot pages, at the same second. I did not find the cause of the last 3 s; the other three runs refused nothing there.
I suspect a deoptimization in the survivor, and would log its compilations next.

**GC pauses of 50 to 150 ms were mostly system time.** On these VMs the first touch of memory costs 2.6 to 4 ms a MiB, and 0.07 ms if
it was just freed. In `overload`, the safepoints of all nodes summed to 10.4 s in 65 s, to 6.2 s with 8 MiB regions and a tenuring
threshold of 2, and to 4.5 s with the GC threads at nice -10 as well. The last needs a privilege and did not change the p99, so it is not in
the product. I also suspected the handshakes of closing shared arenas, but a reader made only 2.5 a second, and the ones I read took under 1 ms.

## Frozen partitions, a slow shard and a flood

| Step, `slow-partition` | Query p99 of the frozen phase | Worst second |
|---|---:|---:|
| Before, 179 queries/s | 159 ms | 451 ms |
| Lost redundancy is restored four replicas at a time; 280 queries/s | 181 ms | 372 ms |
| Reads that waited for a replica resume three at a time; 298 queries/s | 37 ms | under 150 ms |

The first step cut the two remaining readers from 4.1 to 2.2 cores, but not the p99: a second's worth of waiting reads, many of
them over 200 partitions, still started at the same instant. The VM of the last row was also faster during that phase.

**Refusals named a healthy partition**, because the step that runs out of time is often a later one. Every refusal now lists the
partitions that had no replica during the read. The `overloaded` refusals came from a limit that a failed trial of the goodput search
had left at 16; a lowered limit now recovers at light load.

**A shard that runs for 100 ms of each second can stall every reader.** In one run of four the staleness p99 was 1,351 ms. From the
code, the shard reported a position and was paused again before its members had pushed the entries. A log node now reports nothing
for 250 ms after a pause of 700 ms. I did not reproduce the stall on purpose, and the first pause can still hit that window.

**The first seconds of a flood were not paced**, because pacing began when readers reported lag. They took the phase's query p99
to 163 ms at 1,950 queries/s, and refused 310 queries at 472 a second on a slow VM. A bulk load of a one-partition collection now
starts at 1,000 documents/s for each broker while queries are running. The phase's query p99 was then 114, 122 and 151 ms, without a
refusal; one run before this change had passed every gate, with 108 ms at 433 queries/s.

**Slow searches waited for each other in one thread.** A batch now holds at most 6 ms of searches that share no scan. I did not
measure this by itself.

## What did not work

- **Low priority did not make the drain free.** The indexer, downloads and merges run at nice 10, yet the drain of 30 million
  rows refused 56% of the queries at 70% of goodput, because installing each manifest took time linear in the backlog.
  [delta-backlog.md](delta-backlog.md) has the fix.
- **Readers' directories on tmpfs**, to give the log its own disk, ran the VM out of memory.
- **Syncing only the uploads in steps** left the log's fsync stalls of 100 to 200 ms in place. All large files are now synced in steps.
- **The goodput search trusted one 15 s trial.** A single fsync stall fails a trial, and once ended the search at 384 on a VM that
  then answered 1,165 queries/s. Another ended at 862 on a VM that then answered 2,501. It now repeats a failed trial.

## The restored scenarios

The runs above used scenarios that had been made smaller: 400 tenants, 120,000 documents with a flush every 1.5 s and every fourth cursor compared, 250,000
documents in `overload`, a shorter retention and 90 s of warm-up. The original values are back. The 2 s staleness gate now also covers queries that need a frozen
partition, and only `overload` retries its recall probes.

The drain phase used to end when the indexer took under 0.1 cores, which it never does at thousands of changes a second. It now ends when the indexer's disk has
no large file. My first replacement used the total size of that disk, and never ended either.

These are all the runs of the three scenarios during the work on [write credits](write-credits.md) and the [background budget](background-budget.md), in order,
except one that was stopped while it loaded. Both lanes, read admission and the warm-up changed between them. The 6-core runs are from two VMs.

| Scenario | Cores | Build | Queries/s | Result |
|---|---|---|---|---|
| `slow-partition` | 6 | The old pacers | 578 | Passed; flood p99 136 ms at 3,500 documents/s |
| `slow-partition` | 6 | First credits; the goodput of the row above, so colder JVMs | 578 | Failed: 559 refusals at the flood's start, 8,800 documents/s; frozen p99 161 ms |
| `pinned-cursors` | 6 | With the new read queue | 1,509 | Failed: 12,996 refusals, 5,073 failed pages |
| `delta-backlog` | 16 | First budget, 30M rows | 2,348 | Stopped in the drain phase, flushed after 168 s. About 3,500 queries and 6,600 writes refused, all in the drain |
| `delta-backlog` | 6 | Indexer throttled by mistake, 8M rows | 1,575 | Stopped in the drain; refusals from the restart on |
| `delta-backlog` | 6 | Final budget, 8M rows | 1,653 | Failed: 1,745 queries refused in the restart and 14,460 in the drain |
| `slow-partition` | 6 | Even pacing | 385 | Failed: flood p99 159 ms at 4,400 documents/s, no refusal |
| `pinned-cursors` | 6 | The same | 1,208 | Failed: 17,605 refusals; I did not read its answer checks |
| `pinned-cursors` | 16 | Final | 3,609 | **Passed** |
| `slow-partition` | 16 | Final | 3,100 | **Passed** |

The causes on 6 cores, from each thread's scheduler statistics:

- **The flood's first seconds** are compilation. The readers' C2 threads took 1.4 cores, and applying and sealing 0.25.
- **In `pinned-cursors`** the keyword searches' CPU doubles when the comparisons at old snapshots begin, and the restarted nodes' compilers take about one core.
- **In `delta-backlog`** the cluster uses 4.2 cores before the restart. The restarted reader adds 1.4 and the indexer 1.3.

## The last documented runs before 0.5.0

Each is one run. The 16-core runs had a VM with 32 AMD EPYC cores without AVX-512 VBMI, and the 6-core runs one with 8.

| Scenario | 16 cores | 6 cores |
|---|---|---|
| `slow-partition` | Passes at 3,100 queries/s | Query p99 of 159 ms in the flood, at 385 queries/s |
| `pinned-cursors` | Passes at 3,609 queries/s | 7% of 1,208 queries/s are refused |
| `delta-backlog` | Not measured with the current limits on downloads | With 8 million rows, 5% of 1,653 queries/s are refused in the drain, and 10% in the restart |

| Phase, at 3,100 queries/s | Query p99 | Write p99 | Staleness p99 |
|---|---|---|---|
| Healthy | 54 ms | 81 ms | 11 ms |
| One log shard slowed | 61 ms | 83 ms | 14 ms |
| One vector reader slowed | 87 ms | 84 ms | 55 ms |
| Flood | 113 ms | 89 ms | 51 ms |
| Partitions frozen; other queries | 130 ms | 87 ms | 50 ms |
| Recovered | 69 ms | 86 ms | 27 ms |

| At 3,609 queries/s and 8,900 merges an hour | |
|---|---|
| Cursors compared with one page; different | 30,601; 0 |
| Refused queries or pages | 0 |
| Query p99; write p99 | 91 ms; 105 ms |
| Writes without a response, because their broker was killed | 388 |
| Largest staleness | 106 ms |

With a retention of 70 s, the object store and the four readers together held 7.9 kB for each live document in the middle third of the run,
8.1 kB in the last, and 2.5 kB after the cursors had expired.

| Phase; 8 million rows, 6 cores, 1,653 queries/s | Seconds | Refused queries | Query p99 | Reader CPU a query |
|---|---|---|---|---|
| Backlog | 60 | 0 | 56 ms | 1.8 ms |
| Reader restart | 10 | **1,745** | | |
| Drain: flushed after 133 s, then merged | 166 | **14,460** | | |
| Merged | 60 | 0 | 63 ms | 1.7 ms |

| Cluster cores; `--goodput` | Answered a second | p99 of answers | Of refusals | Of acknowledgments |
|---|--:|--:|--:|--:|
| 16; 4,700 | 4,275 | **229 ms** | 46 ms | **165 ms** |
| 6; 2,000 (estimated) | 2,228 | 121 ms | **160 ms** | 125 ms |
