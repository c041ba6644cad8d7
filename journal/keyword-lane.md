# Keyword lane: exact BM25 from blocks with term vectors

## Problem

Scores must match a brute-force reference bit for bit, with `N`, `df` and the average length exact at the query's
snapshot, while readers seal and merge deltas all the time. In early experiments at 1M documents and k = 100, exact
scoring on Lucene's postings took 1.1 to 1.4 ms a short query and a purpose-built layout took 0.35 ms. That prototype had
no live statistics, no merge and no frequencies above 255, took 14 ms on 100,000 tied duplicates, and had never run a
paragraph-long query.

## Design

- **Blocks.** A head or segment is a list of independent blocks of at most 65,535 rows of one collection, each with its
  own dictionary. The writer holds one block, rows fit in 16 bits, and a small tenant reads only its own bytes. The price
  is one dictionary lookup for each term and block.
- **Term vectors** (row to terms and frequencies) do three jobs. An exact score is one contiguous read, however long the
  query is. An ended row is subtracted from its terms' `df` once, so a statistic is a lookup. A merge copies vectors and
  inverts them with a counting sort, so heads and segments share one path. Identical texts share a vector, and therefore
  a cached score. The price is 4 bytes a posting.
- **Postings only bound scores**, with one byte each. A term in at least 1/16 of a block's rows is an array with one byte
  a row. The scanner adds all sparse terms into 15-bit sums, adds dense terms with SIMD until a sample shows few
  candidates, and probes the other dense terms.
- **Predicted threshold.** After a share f of the rows, about k * f of the final hits have been seen. The threshold is the
  approximate score at rank `k * f + 4 * sqrt(k * f) + 4`, less 4%. Exact scoring waits until the end. If the k-th exact
  score is below the prediction, the query is repeated without one, so a wrong prediction costs only time.

Rejected without building: caching each term's `df` and advancing it along the end log. A mid-frequency term is queried
too rarely for its cached count to be recent, and is too long to recount cheaply.

## Measurements

A throwaway harness ran 1M synthetic documents (Zipf vocabulary, about 50 tokens, 10% copies of one reply, 5% ended rows)
in 8 partitions, with k = 100 and statistics included. Times are thread CPU time on a shared AMD EPYC virtual machine with
JDK 25. **Other load changed results by up to 2x between runs**, so variants were alternated query by query in one JVM.
Short queries have 1 to 6 terms, medium ones 8 to 20, and long ones 50 to 200 (mean 82).

Each row changes one thing, with 6 sources a partition (mean µs):

| Variant | Short | Medium | Long |
|---|---:|---:|---:|
| Baseline | 330 | 1,108 | 5,573 |
| Score every candidate at once, no prediction | 895 | 2,128 | 7,269 |
| Defer scoring, but do not extrapolate (f = 1) | 425 | 1,369 | 6,114 |
| No prefetch of the final term vectors | 365 | 1,152 | 5,628 |
| Add every dense term, never probe | 338 | 1,268 | 6,469 |
| Probe below 1 candidate in 16 rows (baseline: 64) | 335 | 1,186 | 5,724 |
| Probe below 1 candidate in 256 rows (128 was adopted) | 331 | 1,069 | 5,481 |
| Always scan the sums, never revisit few postings | 359 | 1,109 | 5,554 |

On real partitions of 3 or 4 sources, in separate JVMs at a load average above 50 on 32 cores (mean µs). All three vector
sizes returned the same scores.

| Query | 512-bit | 256-bit | 128-bit |
|---|---:|---:|---:|
| Short | 306 | 335 | 504 |
| Medium | 951 | 1,323 | 1,495 |
| Long | 4,404 | 5,440 | 6,247 |
| Short, filter of 0.1% / 5% / 50% | 244 / 401 / 408 | 332 / 445 / 676 | 312 / 593 / 474 |
| 100,000 tied duplicates, 2 terms | 4,698 | 4,952 | 4,500 |
| Statistics alone, short / long | 53 / 736 | 61 / 730 | 46 / 723 |
| Statistics, short, 250,000 operations in the past | 8,325 | 8,801 | 6,711 |

A short query adds about 12,000 postings and passes 360 candidates to the collector. A long one adds 550,000 postings and
4.5 of its 12 MB of dense impacts, and passes 590. No query was repeated in a counted run of 7,900.

Appending to a head takes 4 to 6 µs a document, and writing a segment 3 to 8 µs a row. A segment takes 395 bytes a row at
96,000 rows and 778 at 1,024, where the dictionary dominates. The embedding takes 2 to 3 µs for 50 tokens.

## What did not work

Sparse postings were 43% of a long query, at about 3 ns each. Long-query means in one run (µs):

| Inner loop | Mean |
|---|---:|
| Read the mapped file in place | 5,614 |
| Same, with a long induction variable to remove bounds checks | 5,496 |
| Same, unrolled 4 or 8 times with loads before stores (a guess at store-to-load stalls) | 5,519 to 5,671 |
| Unrolled, after touching every list's cache lines | 5,082 to 5,209 |
| **Copy each list to a heap buffer first, and shift by a constant** | 4,924 |

Only the variants that fetch memory earlier helped. Lowering the dense limit from 1/16 to 1/40 added 84 bytes a row and
gained nothing measurable (6,786 against 6,830 µs, in concurrent JVMs).

## Second round: the generated workload in steady state

A profile of a running cluster was flat, and nearly every entry was a chain of cache misses. A second throwaway harness
loaded `bench generate`'s 1M documents into 4 partitions and replayed its writes with flushes and merges (21 sources in
all). It ran the workload's queries between them, with k = 100, after evicting the L2 cache. There was one query for every 16
write requests, which overstates the cost of subtracting ended rows. All variants returned identical bytes for 24,000
queries.

Each row adds one change. The variants ran five at a time on an 8-core virtual machine, in two groups; **processes with the
same code differed by about 10%**. Mean µs of thread CPU time:

| Variant | Group | All | One term | 2 to 8 terms | The same, filtered | Longer |
|---|---|---:|---:|---:|---:|---:|
| Before | 1 | 1,254 | 645 | 1,080 | 1,253 | 4,345 |
| A row's id and `commit_ts` in one cache line, prefetched with its term vector | 1 | 1,132 | 516 | 941 | 1,146 | 4,192 |
| Equal bounds in id order; duplicates of a rejected term vector skipped; batched scoring | 1 | 1,057 | 499 | 791 | 1,126 | 4,263 |
| Each lookup step for all blocks before the next; a third line of each term vector prefetched | 1 | 1,080 | 493 | 813 | 1,133 | 4,417 |
| Before | 2 | 1,195 | 605 | 1,022 | 1,216 | 4,080 |
| All of the above, SIMD frequency search and the filter changes (two processes) | 2 | 994, 1,073 | 444, 496 | 740, 796 | 1,044, 1,137 | 4,206, 4,432 |

Ties were the surprise: canned replies make them common. The deferred candidates were visited from the highest row down,
so each tied row displaced the previous one. The lookup order and the filter changes (a hash table of
attribute terms, one compilation a query, no caching of sparse bitmaps) are each within the noise of this method:
in a third group, the lookup variant took 862 µs, and the ones that add the SIMD search and the filter changes 1,006 and 923.

For smaller effects, one JVM held two copies of the index and ran each query on both, in alternating order:

| Change | Without, µs | With, µs | Kept |
|---|---:|---:|---|
| Files written in aligned 2 MiB chunks (two runs) | 1,046, 1,071 | 934, 959 | Yes |
| Prefetch the record whose slot matches the hash, not the first slot's | 917 | 895 | Yes |
| SIMD search of a term vector for up to 16 terms (two runs) | 946, 955 | 925, 937 | Yes |
| Score all rows of a selective filter from their term vectors, without postings | 908 | 904 | No |
| Touch each sparse list's first kilobyte before adding any | 931 | 929 | No |
| Test the visibility of a block's candidates in a loop of its own first | 929 | 920 | No |
| Revisit postings below 1 in 20 rows (baseline: 64) | 886 | 906 | No |
| Revisit postings below 1 in 200 rows | 917 | 909 | No |

The first is a property of the page cache. On ext4 under Linux 7.3, `FilePmdMapped` in `/proc/self/smaps_rollup` was 0 for
a file from `copy_file_range` or from 32 KiB writes, and the whole file after 2 MiB writes. The vector lane fell from 2,887
to 2,484 µs in one unpaired run and from 2,949 to 2,797 in another; a third, with a profiler attached, showed no gain in either lane. A kernel or
file system without large folios gains nothing.

## Open

- Statistics at an old snapshot cost time in proportion to the operations since then. A cursor that carried its
  statistics would avoid that.
- Ties are still linear in the number of duplicates, because each row's term vector key is read. The case of 100,000
  duplicates was not measured again.
- Paragraphs gained only from huge pages. They add every sparse posting.
- An uncached filter still builds a whole bitmap.
- Nothing was measured at 15M rows or on real text.
