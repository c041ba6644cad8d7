# The cost of a write

## Problem

Each document change is indexed five times: by two readers in each lane and by the indexer. At 8,000 changes a second on
8 cores that should take about one core, which is 125 µs a change. A bulk import at ten times OpenSearch's documents per CPU-second
allows about 110 µs for all roles.

## Method and bound

A single-threaded harness replays the generated `whole-corpus` workload on one partition of 125,000 documents, with the real
flush, merge and installation code, but no log, RPC or object store. "Steady" flushes every 10,000 changes and retains 30 flushes;
"bulk" loads the documents and flushes every 60,000. Figures are µs of thread CPU time a change, on a shared 32-core AMD EPYC with
a load average of 15 to 57. Runs of the same code differed by up to 80%, so only processes that ran side by side are compared.

Appending to a head, which is mostly tokenizing and encoding, was 21% of the steady profile. That is the bound for a design in which
every copy indexes for itself. 61% was rewriting rows, about 3 µs each time, and that part was flat: keyword blocks 25%, attributes
14%, the merge of keys 9%. So the gains had to come from rewriting less.

## Result

Three pairs of runs; the total counts each reader twice. It includes the keyword and vector lanes' own changes.

| | Before | After |
|---|---|---|
| Steady, total | 158, 160, 177 | 82, 107, 117 |
| Steady, second pair: keyword reader, vector reader, indexer | 32, 16, 62 | 19, 11, 47 |
| Bulk, total | 102, 181, 177 | 46, 83, 73 |

**In a real cluster the gain is much smaller.** `import` of 1M documents into a fresh cluster on an 8-core VM took 436 and 407 CPU seconds
before and 363 after, in all servers. At 1,000 queries/s and 2,000 changes/s there, the indexer took 0.20 cores before and 0.18 after. The JIT compiler is 23 to 31% of that in each reader and the indexer, and the code runs
unoptimized meanwhile. OpenSearch took 1,110 and 1,680 s on other machines ([peers.md](peers.md)), so the ratio is 3 to 5, not 10.

## What each change gained

| Change | Gain |
|---|---|
| Lazy run merges while writes outnumber queries 32 to 1 | Bulk 105 to 85 |
| Heads of 8,192 in that state | Bulk 85 to 69 |
| Heads as flat arrays instead of a dozen objects a row, prefetched key lookups, and a cache of attribute terms | Bulk 98 to 73 and steady 159 to 142, under G1. Not separated; the cache was about 2% by the profile |
| Up to 32 history segments instead of 8, which fresh queries no longer visit | Their merges 4.3 to 0.4; objects 6,121 to 5,533 bytes a change |
| Packed columns in the rows file, and a sampled choice of history segments instead of a second pass | No CPU gain above the noise; 78 bytes less a row |

## Large heads

A flush usually arrives before a large head is full, and a reader now seals only the head's rows above `flushed_ts`. Most rows
are then never written by a reader. But with heads of 16,384 the vector queries' cost rose from 91 to 149, because a filter was
tested on a head's rows one by one. A head with one collection now builds a bitmap from postings that the first query of a
field creates. All sizes in one process, in µs for each change and half a query:

| Head | Keyword write | Vector write | Keyword query | Vector query | Total at 2 changes a query on 8 partitions |
|---:|---:|---:|---:|---:|---:|
| 1,024 | 19.9 | 9.9 | 38.1 | 72.8 | 947 |
| 2,048 | 17.5 | 8.6 | 37.8 | 72.3 | 933 |
| 4,096 | 14.5 | 7.4 | 38.2 | 71.9 | 925 |
| 8,192 | 11.9 | 6.8 | 39.4 | 73.5 | 941 |
| 16,384 | 10.3 | 6.4 | 41.0 | 75.7 | 967 |

Chosen: 4,096. A head with several collections stays at 1,024, because a query reads all of its rows to find its own. The table also
shows why the merge ratios stay: queries cost ten times what writes do, so one more source costs more than its merge.

## Small partitions

The merge policy counted every segment as at least 512 rows, so a partition of 1,500 was rewritten at each flush. With 64, and 55
changes a flush, the indexer writes 11.9 kB a change instead of 26.1, and the total is 432 µs instead of 567. Queries see 4.5 sources
instead of 3.7. What remains is the fixed cost of a segment, and that replaced objects are kept for the retention window.

## Hot documents

A run keeps every operation's timestamp, but its size counted only rows and keys. A run with one hot key therefore looked tiny and was
rewritten at every seal, which is quadratic. The size now includes the rows file's bytes. `PartitionBenchmark writes 2000000 text`,
in µs an operation: one hot document 36.9 before and 14.5 after; inserts 20.3 and 17.4; tombstones 5.1 and 5.6.

## Not done

- The indexer tokenizes each text twice, once for each lane: about 2% of the total.
- Readers could download one reader's runs instead of indexing for themselves, but freshness would then depend on that reader.
