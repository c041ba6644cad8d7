# An import pushes another collection's searches past 150 ms (open: K51)

**Found by** the developers of 0.4.0, with `benchmarks/fairness`. No search is refused.

**Cause.** Only the readers' time for applying the log limits an import. Its parsing, replication, flushes and garbage collection also take cores from searches
where nodes share a machine. [Earlier runs](../write-credits.md) attributed the tail to garbage collection pauses; I did not measure that again.

**What was tried.** Three trials of 12 s each, with the whole cluster and the load generator on the same 4 cores. Without an import, the p99 was 10 to 12 ms.

| Build | Neighbour's median, ms | Its p99, ms | Imported documents/s |
|---|---|---|---|
| Before [the fix of K49](k49-concurrent-large-writes.md) and other changes | 30; 24; 25 | 210; 161; 180 | 7,700; 8,000; 7,800 |
| After | 18; 14; 14 | 236; 165; 146 | 9,400; 9,000; 9,300 |
| An eighth of the readers' time for the import, instead of a quarter | 10; 7; 7 | 111; 118; 213 | 6,500; 7,200; 5,900 |

The smaller share slows every import beside a reader by about 30% and still misses the limit, so it was not kept.

**Test.** `SearchBesideImportTest`, an intermittent expected failure.

## A second attempt

In the test's first minute, the nodes' JIT compilers take about 1.5 to 2 of the 4 cores, so it mostly shows [K46](r2-new-cluster.md). The indexer now
[yields to searches](k39-drain-takes-cores.md), which did not end the misses. Readers then lowered the import's share in proportion to the machine's idle time.

| Trials of 5 s | A quarter of the time | By idle time |
|---|---|---|
| 4 cores of a busy machine: p99 over 150 ms | 7 of 12 | 2 of 12 |
| Their imported documents/s | 5,500 to 10,500 | 3,800 to 6,700 |
| 6 cores of an idle machine: p99, ms | 57; 78; 58 | 62; 112; 59 |
| Their imported documents/s | 19,000 to 23,900 | 14,900 to 16,900 |

It was not kept: it still misses the limit, and it slows imports that delay nobody.
