# The cost of a change and of a fetch

## Problem

Each query comes with two changes, and four readers and an indexer apply each. In a profile of `tenants` at 3,000 queries/s, seals took 27% of a keyword reader
and fetches 14%. In a replay of `real-text`, LZ4 was a quarter of all work on changes, and tokenizing another quarter.

## Method

One thread plays a keyword reader, a vector reader and the indexer of a partition of 500,000 `real-text` documents, with the `multilingual` analyzer. It has 3,500 changes a
second and a flush every 10 s, but no log, RPC or object store. The figures are µs of thread CPU time in 50 simulated seconds, which include one merge of the whole partition.
Both builds ran side by side three times, on a busy Xeon limited to AVX2. The harness was temporary; `ManyPartitionsBenchmark` is similar.

| A change, or a fetched hit | Before | After |
|---|---|---|
| Fetch | 11.3, 12.1, 12.3 | 5.0, 5.2, 5.3 |
| Indexer: flush | 76, 83, 86 | 65, 70, 69 |
| Indexer: merges | 115, 113, 120 | 70, 76, 81 |
| Keyword reader: apply | 29, 33, 34 | 30, 31, 32 |
| Keyword reader: seals | 38, 43, 43 | 35, 36, 37 |
| Keyword reader: installation | 2.8, 2.8, 3.1 | **6.0, 6.1, 6.5** |
| Vector reader: apply | 26, 28, 29 | 20, 21, 21 |
| Vector reader: seals and installation | 8.5, 9.9, 10.1 | 8.8, 9.1, 9.5 |
| All five nodes | 398, 430, 443 | 334, 351, 361 |

## Each change

These are single runs, and the machine's speed varied by 20% between them.

| Change | Gain |
|---|---|
| [Files are loaded whole](#loading-whole-files) | A fetch 12.2 to 7.8 µs. It doubles the cost of an installation. |
| [LZ4 with a shared dictionary](#lz4), and merges load their inputs whole | Writing text 26% to 14% of the replay's samples; a fetch 7.8 to 5.9 µs; 1% fewer bytes |
| The standard analyzer normalizes in one pass, and caches character classes | The vector reader's row above |
| [Heads of 8,192](#heads), with each collection's own rows and attribute index | In a `tenants` cluster, seals 27% to 6% of a keyword reader; garbage collection 2.9% to 5.4% |
| A segment's collection ranges are on the heap; the check for dropped collections does not sort | Not timed. They were 2% of a vector reader and 8% of the indexer with 200 partitions. |

## Loading whole files

A file that fits into the budget is read into huge pages when it is opened, outside all locks. One flag then stands for all of its block bits. A read tests it before and after
an unchecked load; the first deactivation of any extent clears it for good. Pinning such files would need no test at all, but idle files would then keep the budget from busy ones.
In a `real-text` cluster, searches now spend 6.7% of a keyword reader in these reads, with their cache misses.
Stored text is loaded only while half of the budget stays free. `MADV_NOHUGEPAGE` follows the load, because the kernel would otherwise fill the holes that eviction leaves.

**A quarter of the index resident is still slow.** With `index_memory_mib=48`, 150 queries/s on 8 cores had no refusal and a p99 of 154 ms. A query cost the keyword readers 4.1 core-ms and the
vector readers 20.9. [The earlier run](verify-once.md#gain), on 4 cores, had 7.0 and 21.9. So releasing an extent's scattered blocks in one call gained the vector lane little, against my guess.
Copying into new pages takes 31% of its time, `madvise` 19% and `pread` 13%. Scoring an absent record without loading its page would save the first two; that is not built.

## LZ4

Lucene's encoder hashes the 8 KiB dictionary for each block of 1 KiB. Its decoder calls `System.arraycopy` twice a sequence, and needs the dictionary in its output array. So each thread
cached 48 copies, too few for 200 partitions. `Lz4Encoder` and `Lz4Decoder` keep the format, so nothing migrates, and `Lz4Test` checks both against Lucene's.
The encoder takes about 3 ns a byte. What remains is that each merge compresses again; [the word dictionary](stored-compression.md#a-word-dictionary) avoids that.

## Heads

I expected heads that last until the flush to win, because they remove every seal. Three sizes ran side by side once, with 16 queries a cut on one of two partitions:

| Operations; MiB | Generated: a change on five nodes | Keyword query | `real-text`: a change | Keyword query |
|---|--:|--:|--:|--:|
| 4,096; 4 | 241 | 611 | 349 | 1,172 |
| 16,384; 16 | 204 | 601 | 317 | 1,250 |
| 65,536; 64 | 160 | 653 | 256 | 1,318 |

A query has two changes and visits two partitions, so on real text the queries lose what the seals gain: a head has no length order. The limit is now 8,192 operations, and stays 4 MiB.
The real gain was for heads with several collections. They had been kept at 1,024 because a query read all of their rows, and `HeadCollection` ends that.

## Merges on a saturated machine

Large merges got 2% of the CPUs while searches filled the rest, whatever the write rate. On 8 cores that is 0.16 cores, and the table above needs 0.5 for 7,000 changes a second.
One merge of a whole partition also held the only thread for large merges: in a `real-text` cluster, segments rose from 16 to 19 in 16 s. The minimum now follows the work that causes merges:
twice the CPU time of the regular flushes, averaged over 30 s. A [backlog's drain](bugs/k39-drain-takes-cores.md) adds nothing to it. Merges with the oldest segment have their own threads.
The indexer's CPU time under load rises accordingly, from 210 to 235 core-µs a query on `tenants` to 278.

## Full partitions

A simulation of sizes, with 15M documents and about 2,400 rows a flush. Each write of a row moves [about 1.48 kB](write-bytes.md) through the store, with two replicas a lane. That excludes an
indexer's downloads of inputs above 524,288 rows.

| Size ratio | Writes of a change | kB | Mean segments |
|---|--:|--:|--:|
| 2, as for smaller partitions | 11.7 | 17.3 | 5.0 |
| 1, and 2 for the oldest, which then has up to 50% garbage | 9.2 | 13.6 | 6.4 |
| 0.5 | 8.3 | 12.3 | 7.7 |
| **0.8, and 0.28 below a 48th of the partition** | 7.7 | 11.4 | 9.0 |
| 0.125, and 1 for the oldest | 4.4 | 6.5 | 16.5 |

The chosen rule adds only small segments. A plain 0.5 doubles the rows in segments below 1M rows, and the vector lane has no lists in most of those. It applies from 4M rows a collection, where a source's fixed cost
should be a few percent of a query. **Neither that cost nor the bytes were measured on a real partition.** 6 kB needs text that is not rewritten with its segment.

A reader installs one replacement of 512 MiB or more at a time, so its disk needs space for only one more partition. The largest merge is still the whole partition.
Its threshold varies by 10% either way with the oldest segment's name. In `MergeStaggerTest`, at most a quarter of 200 equal partitions then become due within one merge's 9 minutes, instead of all.
The oldest segment's garbage can reach 37% instead of 33%.
A cap on a segment's size needs a rewrite that drops the rows which newer segments have ended, and repair and erasure assume that a segment follows from its inputs.

## JVM options: unchanged

One `tenants` run gave keyword readers the JVM's full inlining and all readers a tenuring threshold of 1. After a minute of load, C2 still took 16% of a keyword reader instead of 3%, and the lane cost
526 core-µs a query against 479 at a slightly earlier commit. The collector's samples stayed the same. Full inlining may pay after a longer warm-up; that was not measured in a cluster.

## Not done

- In overloaded clusters, flushes were committed up to about 10 s late, before these changes and after them. Whether they waited for a CPU or for the shared disk is not known.
- With 200 partitions, the indexer takes 0.4 cores, because each flush rewrites the partition's small segment. A further source would cost every query more, and `flush_interval` bounds the time between flushes.
- A reader verifies a download, verifies it again when it opens it, and then loads it. One pass would do.
- The broker could embed a text once and put the 64 bytes into the log, which would save two of three embeddings.
