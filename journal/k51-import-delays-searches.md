# An import pushes another collection's searches past 150 ms (open: K51)

**Found by** the developers of 0.4.0, with `benchmarks/fairness`. No search is refused.

**Cause.** Only the readers' time for applying the log limits an import. Its parsing, replication, flushes and garbage collection also take cores from searches
where nodes share a machine. [Earlier runs](write-credits.md) attributed the tail to garbage collection pauses; I did not measure that again.

**What was tried.** Three trials of 12 s each, with the whole cluster and the load generator on the same 4 cores. Without an import, the p99 was 10 to 12 ms.

| Build | Neighbour's median, ms | Its p99, ms | Imported documents/s |
|---|---|---|---|
| Before [the fix of K49](k49-concurrent-large-writes.md) and other changes | 30; 24; 25 | 210; 161; 180 | 7,700; 8,000; 7,800 |
| After | 18; 14; 14 | 236; 165; 146 | 9,400; 9,000; 9,300 |
| An eighth of the readers' time for the import, instead of a quarter | 10; 7; 7 | 111; 118; 213 | 6,500; 7,200; 5,900 |

The smaller share slows every import beside a reader by about 30% and still misses the limit, so it was not kept.

**Test.** `SearchBesideImportTest`, an intermittent expected failure.
