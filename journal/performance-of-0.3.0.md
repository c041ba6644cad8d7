# The performance of release 0.3.0

These figures are for generated workloads on shared virtual machines with AMD EPYC (Zen 5) vCPUs, which have AVX-512 VBMI. Machines of this one type
differed in speed by up to four times, so compare figures only within a row.

## Against peers

OpenSearch 3.5.0, [tuned](peers.md), and Tidemark took turns on the same pinned cores, with two searchable copies, fsync on
and an untuned seed (23). Hashed embeddings are the worst case for OpenSearch's HNSW index. Tidemark's Java client batches its requests,
and the peer's client its writes. Tidemark has no result cache.

| Workload | The peer's recall | Tidemark, by run | OpenSearch, by run | Ratio, by run | Goal |
|---|---|---|---|---|---|
| `whole-corpus`, 1M documents, 8 cores | At the gate | 2,262; 2,262; 2,262 | 144; 81; 74* | **15.7**; 27.9; 30.6* | 20 |
| | Default: 0.70 at 10 in its lowest class | The same runs | 170; 155; 141* | **13.3**; 14.6; 16.0* | 5 |
| `tenants`, 1M documents, 8 cores | At the gate | 4,210; 3,479; 3,163 | 372; 307; 231* | **11.3**; 11.3; 13.7* | 10 |
| `whole-corpus`, 10M documents, 24 cores | Default: 0.53 | 2,352; 1,960; 2,352 | 8; 10; 7 | See below | 10 |

\* Too low for the peer by an unknown amount: being paused made it rebuild its replica, which `compare` now prevents.

The worst pair is the figure to rely on, and **on `whole-corpus` at 1M it misses the goal of 20**. OpenSearch's p99 is near 150 ms over a wide range of rates, so
a little noise halves its goodput. Tidemark's lowest class had a recall of 0.997 at 10 and 0.970 at 100.

At 10M documents, OpenSearch's slowest filtered queries take about 150 ms even when it is idle, so its goodput measures latency and not
capacity. At the recall gate, in a separate search, it failed every rate tried (50, 33 and 22). Tidemark used about 8 core-ms a query at its
goodput; OpenSearch used 118 at 50 queries/s, and 159 at the gate. Only one index layout was tried, with four segments searched concurrently.

![Latency against rate on whole-corpus with 1M documents](../docs/plots/comparison.svg)

```sh
benchmarks/compare --peer opensearch --workload-directory DIR --first-warm-up 90s --warm-up 10s --duration 40s \
  --samples-per-class 30 --first-step 1.21 --server-cores 0-7 --client-cores 8-11 > output.txt
benchmarks/plot-comparison output.txt > plot.svg
```

The two 1M comparisons ran at commit `96cd391`, at the same time, on separate cores of a busy 32-vCPU machine. Later runs move in steps of
10%, so equal results are common. Tidemark held 9 to 12 GiB on `whole-corpus` and 15 to 20 on `tenants`; OpenSearch held 6.
The 10M comparison ran at `4e029d3` with 30 s trials and 6 samples a class. OpenSearch's files were on tmpfs, and a build shared the disk
and the replayer's cores during the second run. PostgreSQL with pgvector passed at no rate on another machine.

At the `whole-corpus` goodput, a query with its two changes costs 2.4 core-ms: 0.86 in the vector readers, 0.80 in the keyword readers,
0.43 in the brokers, 0.26 in the log and controller, and 0.09 in the indexer.

## Losing readers

`benchmarks/failure reader-kill --goodput 4700` on 16 virtual AMD EPYC cores kills a keyword reader and then a vector reader, at 70% of the goodput.
Query p99.9 was 118, 109 and 114 ms in three consecutive runs (goal: 150), and no request was refused. The goodput is that of an earlier build on a machine of the same type.

## One full partition

`benchmarks/partition`: 15M documents with edits, through the reader's RPC, on untuned seeds. Each lane had its own slow 8-vCPU machine.
**Both lanes miss their goals**; the journals of the [keyword](keyword-lane.md) and [vector](vector-lane.md) lanes have the profiles.

| Core-ms a query | All queries | Unfiltered | Filtered | Calculated bound | Goal |
|---|---|---|---|---|---|
| Keyword lane, three runs | 1.45; 1.56; 1.48 | 1.34; 1.28; 1.05 | 1.74; 1.65; 1.59 | 0.44 | 0.3 |
| Vector lane at recall 0.979, three measurements of one run | 3.47 to 3.70 | 2.72 to 2.82 | 3.95 to 4.07 | 0.74 unfiltered | 1.0; 1.5 filtered |

## Writes and light load

Commit `16ccd37` on an otherwise idle 32-vCPU machine. `benchmarks/ingest` had all cores. For the other rows the cluster had 8:
`import --partitions 2` of 1M documents, then `bench operations --skip-load --samples 300`.

| Measure | Three runs | Goal |
|---|---|---|
| `benchmarks/ingest`, documents/s | 91,600; 100,900; 85,200 | 100,000: **missed** |
| Their p99 until searchable (s) | 1.42; 1.55; 1.21 | 2 |
| Import, CPU-seconds of all nodes | 198; 222; 202 | 114, a tenth of OpenSearch's for one copy on another machine: **missed** |
| Hybrid p50 (ms) | 6.0; 5.4; 5.7 | 5: **missed** |
| Acknowledgment p50 (ms) | 7.7; 6.2; 8.6 | 10 |
| A get with `min_ts`, which includes the wait, p99 (ms) | 4.3; 3.5; 4.0 | 30 |

The ingest rate is bound by the one disk. It is that of a 30 s trial in which the delta grows, so it is not a steady state.

## Small machine

One run on 2 vCPUs and 8 GiB: `demo` takes 41 s, and `cluster up` serves after 45 s and uses 1.8 GiB. The machine then uses 0.55 cores for
20 s, and 0.43 after a minute. `import` loads 1M documents in 180 s.

[Operation timings](../docs/operation-timings.md) has the latency of each operation at light load.
