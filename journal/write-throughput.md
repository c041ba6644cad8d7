# Bulk writes on 32 cores

## Problem

The targets are 100,000 documents/s on one 32-core machine, searchable within 2 s, and an import at ten times the peer's documents for
each CPU-second, which allows 114 CPU-s for 1M documents. The first had never been measured on a quiet machine.

Figures are from otherwise idle 32-core AMD EPYC virtual machines with one disk, unless stated otherwise.

## The disk is the bound

The previous release reached 93,800 documents/s with 16 batches in flight, and 108,900 with 40 on 16 partitions, in single 20 s trials. The
benchmark now starts with 32 on such a machine.

All ten nodes share the disk, and they wrote about 16 kB for a document of under 500 bytes. The log has three copies, and Ratis wrote zeros
before each. Every flush and merge is written to the indexer's cache, the object store and the readers. The disk took 1.1 to 1.3 GB/s for
part of each run and about 0.5 GB/s for the rest, when half the cores were idle.

| Change | Why |
|---|---|
| The indexer merges lazily while flushes consist of large requests and each adds at least an eighth to the partition | The ordinary policy rewrites a young partition after nearly every flush. The first smaller flush ends this, and steady batched writes to a large partition never start it |
| In a bulk load, a reader merges no runs until it has more than 24 | A flush discards them within seconds. These merges were 22 of 321 CPU-s in an import into two partitions, on an 8-core machine |
| Raft preallocates 256 KB | A larger entry overwrites its zeros before the fsync |

They were measured only together, and with the changes of [write-tail-latency.md](write-tail-latency.md).
`benchmarks/ingest --parallelism 32`, three alternating pairs:

| | `21ef55e` | `959fd17` |
|---|---|---|
| Documents/s | 118,000; 62,800; 87,600 | 119,700; 104,600; 107,100 |
| Searchable p99 (s) | 1.58; 1.63; 1.33 | 1.28; 1.21; 1.48 |
| Written to the disk for each document (kB) | 17.8; 16.6; 15.3 | 12.9; 13.6; 14.2 |
| Documents for each CPU-second | 4,105; 5,602; 5,463 | 5,454; 5,906; 5,366 |
| Delta rows after the warm-up and after the trial (millions) | 1.0, 2.7; 1.5, 1.9; 1.4, 2.6 | 1.4, 2.8; 1.8, 2.7; 1.5, 2.0 |

The ranges of the rates overlap. An earlier pair, with 28 batches and 1 MB of preallocation, gave 120,500 before and 68,700 after: the
rate depends mostly on when the disk slows down. Only the bytes fell beyond the noise.

**This is the rate of a 30 s trial after 15 s of warm-up, not a steady state.** The delta grew in every run, so the indexer flushed only
about 70,000 to 90,000 documents/s, and 50,000 to 65,000 before the changes.

## Import

CPU-s of all nodes for `import` of 1M documents into a new cluster with 8 partitions, single runs:

| | 8 pinned cores of the 32, until 25 s after the import | An 8-core machine that also ran the client |
|---|---|---|
| `21ef55e` | 191 | 299 |
| The same with 8 MB regions and a heap that never shrinks | | 321 |
| Lazy merges | 186 | 330 |
| The same with `-XX:MaxTenuringThreshold=1` | 184 | |
| And a young generation of at most 64 MB | 174 | 328 |

I expected the humongous allocations of log entries and file buffers to matter, because clearing memory was high in every profile. Larger
regions removed nearly all collections that they caused and saved nothing. No JVM option was adopted.

Of the 299 s, JIT compilation took 76, the indexer's tasks 41, the log nodes without their compilers 39, the readers' log application 39, their
runs 29 and their installation of segments 22. Below that the profile is flat. The target would need compiled code at start-up, and readers that
write no runs during a load.

## Result

Commit `16ccd37`, three runs on another such machine. `benchmarks/ingest` had all 32 cores. For the other rows the cluster had 8 pinned cores
and the client 8 others: `import --partitions 2` of 1M documents with seed 23, then `bench operations --skip-load --samples 300`.

| Measure | Runs | Target |
|---|---|---|
| Documents/s | 91,600; 100,900; 85,200 | 100,000: missed in two runs |
| Searchable p99 (s) | 1.42; 1.55; 1.21 | 2 |
| Import, CPU-s of all nodes until 30 s after it | 198; 222; 202 | 114: missed |
| The same for `21ef55e`, alternating | 219; 190; 191 | |
| Hybrid p50 (ms) | 6.0; 5.4; 5.7 | 5: missed |
| Acknowledgment p50 (ms) | 7.7; 6.2; 8.6 | 10 |
| A get with `min_ts`, which bounds that wait, p99 (ms) | 4.3; 3.5; 4.0 | 30 |

The import gained nothing. It is 5.1 to 5.8 times OpenSearch's rate, whose 1,142 CPU-s were measured on another machine, for one copy. The
`import` process took about 19 s more. Each vector reader took 26 to 29 s instead of 23 to 24; I did not look for the cause.
