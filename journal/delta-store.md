# Delta store

[write-cost.md](write-cost.md) continues this with larger heads and bulk loads.

## Problem

If the indexer stops, a reader's delta grows without limit. Its heap must not, and its queries should cost about what they
cost on merged data.

## Choice

Mutations go to a small head on the heap. A full head is sealed into a run, an ordinary segment on the reader's disk, and
runs are merged in tiers. Seals and small merges share one task, and one large merge a partition runs beside it. If eight
frozen heads wait, the thread that applies the log seals them itself. That is the backpressure; it needs no wait or timeout of
its own.

All figures are from `PartitionBenchmark`, in the index module's tests: 50 tokens and 4 attributes a document. They are thread CPU
times on a shared 32-core AMD EPYC with a load average of 40 to 100, one run each. Differences below about 30% are noise.

## One head against tiers

200,000 inserts with the keyword and vector components together; top 100, one unbatched query at a time. The write cost
includes all seals and merges. The unsealed head is indexed by both lanes, so it flatters a delta that is really scanned.

| Layout | Write, µs | Sources | Keyword query, µs | Vector query, µs |
|---|---|---|---|---|
| One unsealed head | not measured | 1 | 1,394 | 555 |
| Head of 256 | 95 | 6 | 384 | 372 |
| Head of 512 | 77 | 6 | 475 | 479 |
| Head of 1,024 | 69 | 6 | 458 | 439 |
| Head of 2,048 | 70 | 3 | 334 | 304 |
| Head of 4,096 | 56 | 5 | 449 | 447 |

At 15,000 rows, a write cost 62, 38, 42 and 33 µs with heads of 512 to 4,096. Queries were slowest with the largest head (347 µs in
the keyword lane, against 195 to 239). The default is 1,024: larger heads gain little, and 200 partitions multiply their heap.

## Write amplification

I first merged runs with the manifest's ratios, and merged the four smallest adjacent history runs whenever there were more than
eight. Both rewrote too much, and every replica in both lanes repeats that work. Runs now use a ratio of 1.25, and a history
merge must at least double each input. With the rows and text files only, 200,000 operations, in µs each:

| Workload | Before | After |
|---|---|---|
| Inserts | 41.6 | 30.1 |
| Edits of 10,000 documents | 37.0 | 24.5 |
| One hot document | 37.3 | 20.1 |
| Tombstones | 5.3 | 4.5 |

"After" includes the faster attribute encoding, which gained about a fifth of a merge's cost
(`multi-version-segments.md`). The lower ratio has a price: the inserts ended in 6 sources instead of 3. The remaining profile
is flat: attribute inversion, the key merge and sorting timestamps lead it.

## Fixed heap

1.5M operations with the vector component, under `-Xmx64m`:

| Workload | Write, µs | Sources at the newest snapshot | Heap afterwards, MiB |
|---|---|---|---|
| Inserts | 31 | 4 | 8 |
| Edits of 10,000 documents | 34 | 4 | 9 |
| One hot document | 42 | 1 | 7 |
| Tombstones | 6 | 0 | 6 |

The horizon stayed at zero, so every version was retained. The old ones went to history runs, and the hot document's query took
31 µs. A merge still needs 4 bytes of heap for each input row.

## Second round: cache misses and the extra seal

The harness is the one in `keyword-lane.md`: the generated workload's writes on 1M documents, in batches of 8 requests with
a cold L2 cache. Figures are µs of thread CPU time a document change, with seals and merges. Processes with the same code
differed by about 10%.

| Variant | Group | Keyword reader | Vector reader | Indexer |
|---|---|---:|---:|---:|
| Before | 1 | 66.4 | 23.6 | 44.8 |
| Terms interned 64 at a time, and a head's postings in one array | 1 | 51.1 | 24.3 | 39.8 |
| Before | 2 | 66.7 | 24.0 | 41.6 |
| That, with the row headers and attribute slots that queries use | 2 | 57.1 | 27.4 | 41.1 |
| Also sealing a head directly into the merge that would follow | 2 | 48.4 | 23.4 | 40.3 |
| The same with a head of 2,048 (not kept) | 2 | 46.9 | 22.6 | 38.8 |

Dictionary lookups were two dependent cache misses a token, and a posting three more. In a batch they overlap. The larger head
saved 3% of a write and cost 3% of a query, both within the noise, so the default stays. The vector reader gained nothing.

A third group did not confirm the direct seal's gain (48.0 and 22.8 without it, 49.4 and 23.5 with it), so it is within the
noise. Bulk load did not get faster either. With the loader on the same 8 cores, one run each, 1M documents were acknowledged in
45.2 s before and 47.7 s after, and searchable after 56.4 and 48.6 s. The later build also had changes in other modules.

A lower merge ratio during a bulk load was simulated, not built. For 256 heads, a ratio of 1.25 writes a row 4.95 times and
leaves at most 6 runs; 0.2 writes it 3.34 times and leaves up to 15, which queries would pay for after the load.
