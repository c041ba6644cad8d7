# Runs of earlier releases on 8 to 400 readers

[Whole-corpus queries](#whole-corpus-queries) keep their goodput from 8 to 64 readers. **All other figures on this page are those of
release 0.3.0,** which had no [mergers](../docs/architecture.md#batches-and-mergers).

That release ran with 200 partitions on 400 one-core reader machines, holding 100 million documents and taking 50,000 document
changes a second. `verify` found no violation, also while machines were slowed and destroyed. **Most throughput goals were missed.**

| Goal | Result |
|---|---|
| From 8 to 128 readers, `tenants` goodput grows 13 times | **Missed:** 6.4 times |
| From 8 to 128 readers, `whole-corpus` keeps 85% of its goodput | **Missed:** 33% |
| 25,000 `tenants` queries/s on 400 readers | **Missed:** goodput 20,000. At 25,000, query p99 was 138 to 258 ms and write p99 at least 182 ms |
| `whole-corpus` within 150 ms on 400 readers | **Missed:** p99 was 205 ms at 100 queries/s, so its goodput is 0 |
| p99 within 150 ms through faults | Met for queries, at 97 ms or less. **Missed** for writes: 153 to 167 ms, and 190 ms before the faults |
| No failed search in a rolling restart | Met at 20% of goodput on 8 readers. **Missed** at 38% on 32 readers, with shorter pauses |
| 3 billion documents at 25,000 queries/s on 400 readers of 32 cores | **Not enough** by 2.7 to 4.9 times (extrapolated) |

## Whole-corpus queries

| Readers (1 core) | Partitions | Documents | Log, indexer and broker cores | Queries/s | p50 / p99 (ms), two trials | 100 queries/s more |
|---:|---:|---:|---|---:|---|---|
| 8 | 4 | 1M | 3 × 2, 4, 2 × 4 | 800 | 45 / 129, 47 / 116 | p99 134 and 201 ms |
| 64 | 32 | 8M | 3 × 4, 2 × 4, 4 × 4 | 1,100 | 74 / 147, 63 / 136 | p99 157 and 146 ms |

The rate is the highest at which both trials of 37 s passed the gates of [`bench scale`](../docs/benchmarking.md#bench-scale), at commit `acabba7` with
`--seed 4127`, TLS and default settings, on the VMs described below. Single trials at lower rates failed on both clusters;
[the journal](merge-tree.md#8-and-64-readers) lists them.

## Method

The machines were shared VMs with 4 GiB of memory a core and about 24 GiB of free disk. Round trips take about 2 ms, one connection moves
roughly 50 MB/s, and the network runs through a tunnel on the machine's own cores, which took about half of all CPU time. Their speed
varied: a fixed Python loop took 0.4 to 1.4 s. All traffic between Tidemark nodes and from clients used TLS. The object store was MinIO
without parity. The settings were the defaults, except `snapshot_retention=60s` and `log_retention=2m`.

| Readers (1 core) | Partitions | Documents | Controller and log cores | Indexer cores | Broker cores | Object store cores | Client cores |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 8 | 4 | 2M | 3 × 2, shared | 4 | 8 | 2 | 4 |
| 32 | 16 | 8M | 3 × 4, shared | 2 × 4 | 2 × 6 | 2 × 2 | 2 × 3 |
| 128 | 64 | 32M | 3 × 2 and 6 × 4 | 12 × 2 | 5 × 6 | 16 × 2 | 4 × 4 |
| 400 | 200 | 100M | 3 × 4 and 6 × 4 | 24 × 2 | 5 × 6 and 6 × 4 | 16 × 2 | 5 × 4 |

Each reader holds two partitions of one lane, about a million documents, and each lane has two replicas. The two larger clusters have
four log shards. **Half of the documents belong to each workload**, so a `whole-corpus` query on 400 readers searches 50 million. `tenants`
grows by adding tenants: each million documents is 500 tenants with Zipf sizes up to 147,000, and each tenant has one partition.

```sh
whole="--documents 50000000 --seed 11"                                  # create with --documents-per-partition 250000
tenants="$whole --tenants 25000 --tenants-per-rank 50"
bin/tidemark bench scale replay $tenants --rate 15000,20000,25000 --warm-up 3s --duration 25s ...
```

[`bench scale`](../docs/benchmarking.md#bench-scale) describes the other options. Trials lasted 22 to 40 s, with two changes a query unless stated.
Goodput here is the highest rate that passed the query latency, write acknowledgment and staleness gates in at least one trial. That is
weaker than [the full definition](../docs/benchmarking.md#goodput): the workload's own answers were not compared with a reference, and
`steady_state` is left out because it often fails in a short trial after a step in the rate. The runs used development builds, one for
8 to 128 readers and a later one for 400, which lack the last changes to admission control and to the lanes.

## From 8 to 128 readers

| Readers | `whole-corpus` goodput | Its p50, p99 (ms) | Next rate | `tenants` goodput | Its p50, p99 (ms) | Next rate |
|---:|---:|---|---|---:|---|---|
| 8 | 900 | 43, 94 | 1,000: p99 296 ms. 800 passed one trial of two | 2,000 | 40, 141 | 2,400: 3% refused. 2,000 passed one trial of three |
| 32 | 1,000 | 60, 137 | Not tried | 6,400 | 36, 134 | 8,000: 5% refused |
| 128 | 300 | 60, 143 | 400: p99 194 ms | 12,800 | 34, 128 | 16,000: query p99 142 ms, write p99 just above 150 ms |

At 128 readers the limit is latency, not the readers' CPU. They averaged 39% at the `whole-corpus` goodput and 51% at that of `tenants`.
They answered every query at 600 and at 19,200 queries/s, with a p99 of 227 and 157 ms. A `whole-corpus` query waits twice for the slowest
of 32 keyword readers, and its p99 was 164 ms even at 200 queries/s.

## 400 readers

Loading took 4 minutes 54 s at a limit of 360,000 documents/s, before the readers started. Indexing had finished 4 minutes later.

| Workload | Queries/s | Changes/s | Query p50, p99 (ms) | Refused queries | Write p99 (ms) | Staleness p99 (ms) |
|---|---:|---:|---|---|---|---:|
| `tenants`, one minute into a client's run | 20,000 | 40,350 | 34, 249 | 0.4% | 273 | 145 |
| `tenants`, ten minutes later | **20,000** | 40,460 | 30, 91 | 0 | 148 | 148 |
| `tenants`, four trials | 25,000 | 50,000 | 37 to 41; 138, 184, 224, 258 | 0 to 0.4% | 182, 245, 309, and one with 1.4% refused | 142 to 153 |
| `whole-corpus`, two trials | 100 | 200 | 59 to 64; 205, 224 | 0 | 134, 138 | 174, 203 |
| `whole-corpus` | 200 | 410 | 69, 213 | 0 | 140 | 172 |

`whole-corpus` was not run with 50,000 changes/s. Vector recall against the cluster's exact search, under load, was at least 0.998 at 10
and 0.984 at 100 in every query class of both workloads (50 queries a class).

### Faults

`tenants` at 15,000 queries/s and 50,000 changes/s, in consecutive trials of 40 s. Each passed `steady_state`, and no write was refused.

| Phase | Query p99 (ms) | Refused, of 637,000 | Write p99 (ms) | Largest staleness (ms) |
|---|---:|---:|---:|---:|
| Healthy | 89 | 0 | 190 | 529 |
| One partition's keyword readers run 10% and 50% of the time | 90 | 0 | 163 | 872 |
| A log leader's machine and a keyword reader's machine are destroyed | 97 | 2 | 162 | 1,261 |
| Both are gone | 96 | 0 | 164 | 508 |
| The log node is back, with an empty disk | 94 | 0 | 167 | 1,028 |
| The reader is back, with an empty disk | 84 | 0 | 153 | 887 |

`verify` ran on collections of its own for 11 minutes, through all of these phases. It checked 48,657 writes and 24,764 reads, and found
no violation.

### CPU

`tenants` at 25,000 queries/s and 50,000 changes/s, in cores.

| Role | Had | Used | Of that, the process | Busiest machine |
|---|---:|---:|---:|---:|
| Controllers | 12 | 3.1 | 0.8 | 48% (the leader) |
| Log | 24 | 7.9 | 2.9 | 41% |
| Brokers | 54 | 30.8 | 15.9 | 70% |
| Keyword readers | 200 | 79 | 46 | 80% |
| Vector readers | 200 | 60 | 35 | 53% |
| Indexers | 48 | 9.0 | 5.8 | 34% |
| Object store | 32 | 24.5 | 8.0 | 95% |

Of the controller, the log and the brokers, the brokers saturate first; more can be added. The object store was nearer to its limit than
any of them. The controller's CPU follows the number of nodes and hardly the load: it was 2.7 cores at 200 changes/s. It is the one role
that more machines do not help. Write p99 at light load rose from 85 ms with 8 readers to 135 ms with 400, probably because the leader
sends each cut to 440 nodes.

## Rolling restart

Every node got SIGTERM and was started again at once, on a fixed schedule, under `tenants` load. Clients repeated a request only if its broker
was down.

| Readers | Build | Queries/s | Between the two replicas of a partition | Failed searches | Writes without a response |
|---:|---|---:|---|---|---:|
| 8 | Before 0.3.0 | 400 | 4 minutes | **0** of 162,805; p99 71 ms | 1 |
| 32 | Before 0.3.0 | 2,400 | 100 s | 4,399 of 778,785 | 47 |
| 32 | 0.3.0 development | 2,400 | 100 s or more, until replicas moved | 29,033 of 979,419 | **0** |
| 32 | The same, with balancing paused during restarts, as in 0.3.0 | 2,400 | 100 s or more | 11,657 of 979,125 | **0** |

The last two runs had other machines than the second: 3 × 3 cores for the controller and log, 4 for the object store and 5 for the client. They
lasted 390 s, with one to seven readers restarting every 25 s. `verify` ran beside all three runs on 32 readers and found no violation.

In the third run, the controller moved replicas between busy readers. In the fourth, readers rejoined after 10 to 45 s, which missed the
promised 10 s; [this release](../docs/guarantees.md#gaps-for-each-kind-of-fault) has not been run at that size. All its failures came in 52 s, beginning when the reader that took 45 s stopped and left its load to a peer that was 100 s old.
No write was refused.

None of these runs waited for `warming_reader_count`, as [the procedure](../docs/operations.md#rolling-restart-and-upgrade) does. With that wait, six
restarts of one reader a lane, each on one core of one machine, failed no search at 1,000 queries/s; each took 43 to 61 s.

With `wait-healthy` between the nodes, `bench restart rolling` ran `whole-corpus` at 800 queries/s on one 8-core VM, with two one-core readers a lane and 500,000 documents.
Nine of the ten restarts failed no search, with a p99 of 58 to 158 ms. The second keyword reader's refused 633.

## Capacity model

**Everything in this section except the check is extrapolated.** A `whole-corpus` query visits every partition in both lanes, so

    reader cores = readers × fixed cost + queries/s × partitions × cost a partition

Fitted on 128 readers at 300 and 800 queries/s, with 250,000 searched documents a partition, the fixed cost is 0.33 cores and a partition
costs 0.43 core-ms a query. The check against the other clusters:

| Readers | Queries/s | Predicted cores | Measured |
|---:|---:|---:|---:|
| 8 | 800 | 4.0 | 4.2 |
| 32 | 1,000 | 17.4 | 15.9 |
| 400 | 200 | 149 | 121 |

The fixed cost dominates these figures, so they check the form of the model more than its slope. For 3 billion documents in 200 partitions,
the cost of a partition comes from [the benchmark of one with 15 million](../docs/benchmarking.md#one-full-partition): 1.8 to 2.4 core-ms in the
keyword lane and 1.9 to 4.7 in the vector lane, by run and machine. The model adds the 0.43 above for the network. It plans for 60% CPU,
which is about where the keyword readers were at the goodput of the two small clusters.

| For 25,000 queries/s and 50,000 changes/s | Low estimate | High estimate |
|---|---:|---:|
| Core-ms a partition and query | 4.1 | 7.5 |
| Busy reader cores | 20,500 | 37,500 |
| **Readers of 32 cores** | **1,070** | **1,950** |
| Compared with 400 | 2.7 times | 4.9 times |
| Queries/s that 400 such readers would serve | 9,400 | 5,100 |
| Broker core-ms a call (measured with 128 and 400 readers) | 0.07 | 0.14 |
| Brokers of 32 cores, at 610 calls a query | 56 | 111 |

At the current 0.5 KB a document, a partition has 7.5 GB, and the object store holds about 1.5 TB. The log and the controller
depend on the change rate and the number of nodes, not on the corpus; at three to five times the nodes, the controller's leader would need
about that many times its 1.9 cores. Indexers need at least the 9 cores above, and more for the deeper merges.

The model gives CPU only. With 200 partitions no measured run kept `whole-corpus` within 150 ms, and whether larger machines on a real
network would is not known.
