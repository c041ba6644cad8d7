# Comparing with OpenSearch and PostgreSQL

## Problem

A speed-up over a badly tuned peer means nothing. Early experiments gave OpenSearch 100 queries/s at recall 0.95 on 8 cores,
with one copy, no filters and no repeated texts. `benchmarks/compare` had to add a second copy and our real traffic, and still
show each peer at its best. [Benchmarking](../docs/benchmarking.md#comparing-with-a-peer) has the method.

All figures are for `whole-corpus`, 1M documents, seed 1, on virtual machines with 8 AMD EPYC vCPUs and 32 GiB. Tuning
figures are single runs, each on its own machine. The same load took 1,110 CPU seconds on one machine and 1,680 on another,
so compare recall freely, but times only roughly.

## OpenSearch's graph

Every index was loaded with refresh off, force-merged to one segment on all cores, and then copied to a replica. The table
shows the hardest class, unfiltered queries of two to eight words: 200 queries, six at a time, on a server whose JIT
compiler was still warming up.

| Vectors | `m`, `ef_construction` | Repeated texts | Load CPU s; merge s | Recall at 10, 100 with `ef_search` 1,131 | Least `ef_search` for the gate | ms a query there |
|---|---|---|---|---|---|---:|
| byte, cosine | 16, 100 | in the graph | 1,180; 190 | 0.790, 0.697 | 7,496 | 51 |
| byte, cosine | 32, 100 | in the graph | 1,399; 243 | 0.922, 0.874 | 2,488 | 44 |
| float, inner product | 32, 100 | in the graph | 1,149; 122 | 0.817, 0.773 | none: 0.845 at 12,800 | |
| float, inner product | 48, 200 | in the graph | not recorded | not recorded | none: 0.902 at 12,800 | |
| **float, inner product** | **32, 100** | **as terms** | 1,110; 120 | 0.974, 0.924 | **966** | **18** |
| float, exact script | | | | 1, 1 | | 78 to 130 |

Float vectors were faster for each candidate (15 ms against 30 at `ef_search` 1,131), but their recall stopped at 0.845 however
hard they searched, and a denser graph did not cure it. Recall at 10 and at 100 levelled off at the same value, so whole queries
were failing, not ranks. 8% of the documents are copies of 300 canned replies. Our explanation is that Lucene's diversity rule
leaves a copy with links only to other copies, so a search that descends onto one cannot leave. We did not inspect the graph,
but removing the copies removed the ceiling.

So the client now gives a document with a repeated text a term instead of a vector. It scores the 300 texts itself, and adds the
nearest as constant-score clauses to the k-NN query. This is more than most users would do, and it cut the vector lane's time by
about 60% against the best plain index. `--peer-set index.min_repeat_count=999999999` turns it off.

| Under load, servers on 6 cores | Result |
|---|---|
| byte, `m` 16 | 50 queries/s fails: p99 556 ms |
| byte, `m` 32 | 112 passes with p99 138 ms on 4.3 cores; the run was stopped there |
| float, `m` 32, forced to exact search | fails at 50, 33, 22, 15 and 10: p99 151 to 284 ms |

## Effort by query class, and exact search for filters

One `ef_search` for all queries would charge the peer the hardest class's price everywhere, so it is calibrated for each class.

| Class | Unfiltered | Filtered |
|---|---:|---:|
| One word | 893 | 253 |
| Two to eight words | 966 | 274 |
| Paragraph | 652 | 135 |

| Filter | Graph, ms | Exact script, ms | Chosen |
|---|---:|---:|---|
| `assignee_id` | 20 | 28 | graph; Lucene scans so few documents exactly by itself |
| `group` | 17 | 15 | exact |
| `tags` | 38 | 29 | exact |
| `created_at` | 45 | 48 | graph |
| `status` | 25 | 131 | graph |
| `public` and `status` | 60 | 123 | graph |

Calibration stops at the gate itself, with no margin. Judging each trial's recall again would then fail half of the trials by
sampling noise, so the recall under load is pooled and printed instead. A neighbour that ties with the last exact one counts as
found, because a graph search cannot order ties by id. Tidemark gets neither allowance.

## Other choices

| Choice | Reason |
|---|---|
| The client refreshes: once a second, and before a `min_ts` query | Nearly 2% of the queries read their own write. Waiting for a periodic refresh would fail the p99 gate at any rate. |
| A marker document carries the latest acknowledged batch | The replica's staleness becomes measurable, also with segment replication. |
| Recall probes reuse the sampled query's vector lane | Sending them would have added up to 1,400 searches to a trial of about 6,000. |
| Integer keys from doc values, no stored fields or hit counts in the lanes, one term for each attribute value, 30 ms write batches, no merge on flush, huge pages | Usual advice or early experiments. Not measured one by one. |
| The idle system gets SIGSTOP | Otherwise OpenSearch merges for free during Tidemark's run, on Tidemark's cores. |

Not tried: the Faiss engine, whose native library is not in the plugin's Maven package; the fusion plugin, which was not
available; concurrent segment search; more shards; merge policy settings. A freshly force-merged index flatters the peer,
because no run lasts long enough to rewrite its large segment.

## PostgreSQL

PostgreSQL 18.6 and pgvector 0.8.1, a primary and a synchronous standby, with both lanes in one statement. It ranks with
`ts_rank`, not BM25, and drops English stop words; both make its job easier. With `m` 24, `ef_construction` 64 and
`ef_search` 100, the table loaded in 30 s and its indexes took 251 s. Unfiltered recall at 10 was 0.54 to 0.60.

| Queries/s | Query p50; p99 (ms) | Cores |
|---:|---|---:|
| 10 | 67; 2,124 | 1.3 |
| 5 | 59; 1,206 | 0.6 |
| 2 | 62; 603 | 0.3 |
| 1 | 60; 452 | 0.1 |

So its goodput is 0 even at its default recall, and we did not run it at the gate. Single queries are too slow, at about 125
core-ms on average: a GIN index has no top-k pruning, so every matching row is read and ranked. We did not profile the lanes
separately, and this is the only configuration that we ran at this size. At 30,000 documents it passed 100 queries/s.

## Side by side: about 6x, against a target of 20x

Commit `352c004`, on the seed that we tuned on. The servers and the replayer shared all 8 cores, which costs Tidemark more: its
replayer took about one core. These are short trials, and fewer than the three alternating runs that the method asks for.

| Machine | Method | OpenSearch | Its goodput by run | Tidemark's | Ratio |
|---|---|---|---|---|---|
| A | `compare --peer-only`, then `bench run`; 30 s trials | defaults, at the recall gate | 195; 170 | 1,200 (one run) | 6.2 to 7.1 |
| B | `compare`, alternating; 20 s trials, rates 25% apart | document replication, at the recall gate | 112; unfinished (112 failed) | 666; 832 | 5.9 in the finished pair |
| C | as A | byte vectors, default recall (0.65 to 0.74 at 10) | 148; unfinished (148 and 129 failed) | 700 (one run) | 4.7 |

| Machine A | Queries/s | Query p50; p99 (ms) | Result |
|---|---:|---|---|
| OpenSearch, run 1 | 150 | 21; 99 | passes |
| | 195 | 24; 116 | passes, on 5.3 cores |
| | 254 | 37; 282 | fails, with staleness 2.3 s |
| | 224 | 48; 375 | fails, with staleness 3.5 s |
| OpenSearch, run 2 | 195 | 37; 240 | fails |
| | 170 | 29; 132 | passes |
| Tidemark | 800 | 38; refused | fails: the first trial, with a cold JIT compiler |
| | 900 | 32; 121 | passes |
| | 1,050 | 33; 61 | fails recall: 0.945 at 10 in one class, on 20 samples |
| | 1,200 | 42; 135 | passes, with 0.6% refused |
| | 1,350 | 50; refused | fails: 3.6% refused |

- Tidemark's limit was admission control: on B it refused with 5.1 to 5.4 of the 8 cores in use. On C, write p99 (153 and 162 ms)
  failed 850 and 1,000.
- Both systems were still changing. Tidemark failed 832 on B and passed it four minutes later, so a minute of warm-up is too
  little. OpenSearch got slower as writes added segments to its force-merged index.
- Segment replication is the default because A's peer held more than B's. They are different machines, so that is weak evidence.
- C's peer was slower at default recall than A's at the gate. It had byte vectors and a slower machine, so 4.7 may flatter us.
- Our first attempt was void. Both systems and two references filled the 32 GiB, the page cache thrashed, and Tidemark refused
  over half of 1,385 queries/s. B ran after we shrank OpenSearch's heaps from 3 to 2 GiB. Tidemark held 14 GiB there, OpenSearch 6.

Not measured: `tenants`, 10M documents, and default recall with float vectors.

## Three alternating runs: 13x

Commit `23de93b`, seed 11, servers on 8 vCPUs and the replayer on 8 others of a busy machine, 45 s trials.
[The figures](performance-of-0.3.0.md#against-peers) give pairs of 16.4, 10.2 and 14.6 at the recall gate. Tidemark's passing
trials used 5.2 to 6.0 cores, so latency limited it before CPU did. One trial at 1,360 queries/s also refused over 1% of its
writes; we did not find out why.

A first attempt was stopped after one failed trial at 2,400 queries/s, because its build gained speed from a lower recall at 100.
Widening the margin restored the recall, but without more candidates it made 88% of the vector queries scan twice. These runs
have that mistake; `aea26eb` removes it, and has not been compared.

On `tenants`, OpenSearch alone passed 338 queries/s and failed 507 in 15 s trials. There is no side-by-side run.

These experiments on one 8-core machine changed nothing in the product:

| Experiment | Result |
|---|---|
| Scheduler slices of 0.3 ms for RPC threads, or 20 ms for searches | Median of each second's write p99: 117 and 116 ms, against 118 |
| `SCHED_IDLE` for searches and merges | Write p99 100 ms, but query p99 140 against 120 |
| One partition for 1M documents, not two (single runs) | Keyword readers 0.97 against 1.05 core-ms a query; vector readers 0.99 against 0.98 |

## Both workloads again: 15.7x to 28x, and 11x

Commit `96cd391`, seed 23; [the figures](performance-of-0.3.0.md#against-peers) replace those of `23de93b` (1,360, 1,209 and 1,530 against
83, 118 and 105). The machine differs, so the rise is not all ours. The changes in between are the removal of the second scan and the
last rounds in [vector-lane.md](vector-lane.md) and [keyword-lane.md](keyword-lane.md).

`compare` printed 27.9, the ratio of the medians. We do not claim it, for two reasons.

- The peer's p99 hardly depends on the rate. In its second run it was 159, 157, 203, 176, 151, 173 and 112 ms from 144 down to 81 queries/s,
  after 142 ms at 144 in the first. The host took about 6% of our cores at that time, and the peer's force-merged index was ageing. We did
  not separate the two.
- The third run was unfair. SIGSTOP had interrupted OpenSearch's disk check, which then reported 158 s, so the node dropped its replica
  and copied it again. It happened in both workloads. The check is now off. We had not looked for this in the runs of `23de93b`.

Tidemark failed 2,374 and 2,488 queries/s with 6.0 to 6.5 cores in use. Sampled twice a second at the goodput, searches took about 2.9
cores and the brokers' handlers 0.6. A merge with its downloads takes up to 1.4 more for a second or two, which leaves under one core
idle. So those bursts set the limit; spreading them out is the next thing to try. In a fast phase of the same machine, `21ef55e` passed
3,000 queries/s on 4.4 cores, and minutes later failed it on 6.6.

## 10M documents

One segment would make each search of the peer single-threaded, so it got four segments and concurrent segment search. That is the only
layout that we tried: the load took 18,346 CPU-s. The gate needs `ef_search` up to 3,409. There it failed 50, 33 and 22 queries/s with a
p99 of 253, 236 and 231 ms. Lower rates cannot help: the `public` and `status` filter is 5% of the queries, and its median was 192 ms.

At its default recall it passed only 7 to 10 queries/s, with a p99 of 126 to 246 ms at every rate up to 50. `compare` printed a ratio of 294,
which says more about the latency gate than about either system. The CPU for a query differs by about 15 times.

Two attempts at the comparison failed in our own set-up. The first filled the disk, because a bulk load leaves three times its size in
the object store for a minute. The log nodes stopped, as designed, and the cluster started again once there was space. The second ran
out of a 34 GB heap, because the replayer kept every loaded request until its reference had applied the last one.
