# Keyword lane: exact BM25 from blocks with term vectors

The layout of this entry was replaced by that of [length-order.md](length-order.md).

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
  approximate score at rank `k * f + 2.5 * sqrt(k * f * (1 - f)) + 2.5`, at most k, less 2%. Exact scoring waits until the end. If the k-th exact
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

## Third round: fewer cache lines and instructions

### Roofline

The goal for the 1M-document cluster was 0.3 core-ms a query for everything that keyword readers do. All figures are from a
32-vCPU AMD EPYC (Zen 5) virtual machine at a load average of 25 to 50, where `sum(i*i for i in range(10**7))` takes 1.1 s
in Python (0.3 s on a quiet one). A C loop over 1 GiB of huge pages gave, in two runs:

| Access | ns a cache line |
|---|---:|
| Random, each address depends on the last load | 238, 298 |
| Random, independent, in a tight loop | 8.8, 16.0 |
| Runs of 16 lines / of 256 lines | 20, 26 / 4.5, 7.4 |
| Sequential | 2.1, 3.4 |

Adding one posting to an array of sums took 0.65 ns in C and 1.2 to 1.7 ns in Java. We guessed that the host disables
speculative store bypass; a C test showed that it does not. Counters gave the work of a query at k = 100:

| Query (share) | Sparse postings | Dense lines | Dense probes | Candidates | Scored |
|---|---:|---:|---:|---:|---:|
| One word (18%) | 4,400 | 0 | 0 | 400 | 113 |
| 2 or 3 words (53%) | 12,000 | 500 | 300 | 530 | 122 |
| 4 to 8 words (20%) | 30,000 | 150 | 940 | 470 | 120 |
| Identifier (4%) | 190 | 16,000 | 0 | 2,700 | 1,515 |
| Paragraph (5%) | 307,000 | 44,000 | 8,200 | 770 | 135 |

We estimate that the mean query touches about 12,000 lines, with sums, bitmaps, dictionaries and term vectors, and adds
30,000 postings. At 10 ns a line and 1.2 ns a posting, this layout's bound on this machine is about 160 µs.

### Method

A throwaway harness built the generator's 1M documents in 2 partitions, and ran its queries with k = 100 between its writes,
evicting the L2 cache before each. Each variant had its own class loader in one JVM, and they alternated every 20 queries.
**Only figures within a row are comparable**; two copies of one variant differed by under 1%. All variants returned identical
bytes. Sampling every 200 µs made queries 50% slower, and the profiler charged scalar loops to the next SIMD intrinsic, so
we timed phases with `System.nanoTime` instead.

### Search

| Change | Queries | Before, µs | After, µs | Kept |
|---|---|---:|---:|---|
| Only essential terms supply candidates; `Prefetcher` for slots, records, postings and term vectors; visibility from the subtracted-rows bitmap; no sort of candidates | All | 462 | 416 | Yes |
| Simple add and drain loops instead of branch-free fused ones (2.9 + 1.6 ns a posting against 1.3 + 0.9); four dense terms a pass; single-term blocks scored from impact and length; selective filters applied to postings | All | 353 | 318 | Yes |
| The same | Identifier | 779 | 518 | |
| Filter terms looked up in stages; 8-ary search of integers; bitmaps cached only when the filter repeats | Filtered | 478 | 408 | Yes |
| SIMD decoding of postings, and interpolation search of long lists | All | 234 | 230 | Yes: less code |
| SIMD impacts in heads of 16,384 operations | All | 325 | 305 | Yes |
| Complement of a nearly full integer range | Range filters | 324 | 295 | Yes |
| Start from the rows of a filter below 1/48, and sample each block's share of matches | Filtered | 260 | 265 | Sampling only |
| Prediction at 2.5 standard deviations and 2% (3 and 3% were adopted) | All | 323 | 312 | Partly |
| Prune before lists of 8 postings a candidate, not 2 | All | 323 | 319 | Yes |
| Sums path from 1 posting in 32 rows, not 10; probing from 1 candidate in 96 rows, not 256; prefetch 512 bytes a list, not 2,048 | All | 323 | 324; 322; 322 | No |
| One weight scale for the query, not for each block | All | 413 | 411 | No: too coarse for a term in nearly every row |
| Cache a term's lookups in segments of 16 or more blocks | All, 15M, k = 6 | 2,379 | 2,092 | Yes |

Where a row lists several changes, they were not timed separately. We expected 3x from the first one, counting only
dependent misses, and got 10%: on a shared core, instructions and independent misses cost as much. The scan from a filter's
rows is in commit a4aa6f1. Sampling stayed because a filter whose matches come first could otherwise cause a second pass (not measured).
A bitmap test by SIMD gather (1.0 ns a posting) lost to the scalar test (0.85).

### Writes

| Change | Before | After |
|---|---:|---:|
| Heads of 4,096 / 16,384 operations, not 1,024: sealing, µs an operation | 26.2 | 16.0 / 8.9 |
| The same: mean query, µs | 366 | 368 / 385 |
| A term's first word in its slot, and inversion on the first query: appending, µs an operation | 10.9 | 7.6 |
| The same: inversion that moved to queries, µs an operation | 0 | 1.3 |

### Result

Seed 7, which was not used for tuning, on segments that the earlier code wrote. Mean µs in three runs, before and after. The
second column of writes includes the row store's changes and heads of 16,384 operations.

| | Before | After |
|---|---|---|
| All queries | 539, 484, 468 | 384, 344, 328 |
| One word, unfiltered | 229, 203, 193 | 126, 111, 105 |
| 2 or 3 words, unfiltered | 310, 282, 269 | 221, 200, 191 |
| 2 or 3 words, filtered | 496, 439, 418 | 329, 291, 277 |
| Identifier, unfiltered | 943, 847, 831 | 606, 541, 530 |
| Paragraph, unfiltered | 2,972, 2,656, 2,638 | 2,498, 2,226, 2,152 |
| Applying and sealing one operation | 46, 34, 36 | 22, 18, 15 |

With four operations a query (two changes in two replicas), that is 0.39 to 0.47 core-ms, before fetches and RPC. **The goal
of 0.3 is missed on this machine**, and the search is at about half of its estimated bound.

At 400,000 documents with 128-bit vectors, the mean query took 358 µs before and 280 after, with the same results.

`benchmarks/partition --role keyword-reader --seed 7` ran once for each version on one 8-vCPU machine (1.1 s on the Python loop). Each
figure is the median of three measurements, in core-ms. The machine's speed drifted within runs, as the first column shows
when it lies outside the other two. **The goal of 0.3 is missed by far.** A paragraph alone reads about 15 MB of postings there.

| Run | All queries | Unfiltered | Filtered |
|---|---:|---:|---:|
| Before | 4.80 | 3.43 | 4.57 |
| After | 1.81 | 2.40 | 2.35 |

The harness, which cancels drift, gave 4.34 and 2.54 ms at 15M documents on seed 1, with only the first three search changes.

## Fourth round: one addition a posting, ties, and a floor from the broker

### Where the time went

On an 8-vCPU machine at 1,000 queries/s over 1M documents, keyword readers took 1.02 core-ms a query:

| Part | Share of samples |
|---|---:|
| Search: scanning blocks 23%, exact scores 10%, filters 6%, lookups and statistics 7%, building hits 2% | 48% |
| gRPC, sending responses and waiting for calls | 16% |
| Applying the log and sealing heads | 9% |
| Downloading, installing and scrubbing segments | 7% |
| JIT compiler, three minutes after the start; garbage collection | 7%; 3% |
| Fetching text | 4% |

A throwaway harness again gave each variant a class loader in one JVM, alternated them every 50 queries, and compared a hash
of every answer. It measured elapsed time, so a garbage collection pause can distort a small class. Except in the table
below, the first variant always ran first, which may have cost it up to 10% at 15M. At 15M documents and k = 6, on seed 1 (mean µs):

| | Share of queries | Before | After |
|---|---:|---:|---:|
| Statistics round | 100% | 232 | 217 |
| Search: one word | 18% | 453 | 245 |
| 2 or 3 words | 54% | 854 | 642 |
| 4 to 8 words | 19% | 1,532 | 1,240 |
| Identifier | 4% | 5,104 | 576 |
| Paragraph | 4% | 16,370 | 12,154 |
| Canned reply | 1% | 15,214 | 7,193 |
| Both rounds, mean; p99 | | 2,081; 25,354 | 1,432; 17,961 |

### Roofline

A dependent multiply and add took 1.43 ns, so the core ran at about 2.8 GHz. Adding one posting in Java, in the cache:

| Loop | ns a posting |
|---|---:|
| 8,192 `short` sums, with a test for the end of a tile | 1.42 to 1.48 |
| Without the test, unrolled 8 times: 8,192 sums; 65,536 | 0.98 to 1.08; 1.18 to 1.39 |
| SIMD gather and scatter of `int` sums | 1.63 to 1.77 |
| **`sums[posting & mask] += posting`**: 4,096 `int` sums; 65,536 | 0.45 to 0.59; 0.67 to 0.86 |

Timers around each phase show that the mean query at 15M decodes about 290,000 postings, of which paragraphs supply 62%.
Loading and decoding one takes 1.1 to 1.9 ns, or at least 24 ns a cache line: the rate measured above for runs of 16 lines. Adding
one takes 0.9 to 1.3 ns. At 20 ns a line and 0.7 ns for each of 240,000 additions, **the postings alone take 0.44 ms, so this
layout cannot reach 0.3 on this machine.** A query takes about three times that bound.

### A floor from the broker

We gave the search a floor taken from its own answer (mean µs, both rounds, before the changes below):

| Floor | All | 2 or 3 words | Identifier | Paragraph |
|---|---:|---:|---:|---:|
| None | 1,462 | 715 | 3,048 | 12,597 |
| The partition's true 6th score | 1,254 | 621 | 774 | 12,178 |
| Its best score, near the collection's 200th | 1,144 | 508 | 544 | 11,971 |

At 1M and k = 100, the true 100th score gave 242 µs instead of 275. A third to a half of the gain at 15M came from identifiers,
which exact block maxima fix without a floor. A floor that a broker knows in advance needs a margin, and a probe round or retries. We did not build it.

### Changes

| Change | Measure | Before, µs | After, µs | Kept |
|---|---|---:|---:|---|
| A dense term's exact best score in a block skips the block if it can only lose a tie on id | Unfiltered identifiers, 1M; 15M | 549; 4,312 | 271; 328 | Yes |
| `short` sums in tiles that fit the L1 cache | Unfiltered paragraphs, 1M | 1,783 | 1,939 | No |
| In the same variant: each list filtered by its own cutoff with SIMD `compress`; binary search of decoded lists | Unfiltered 2 or 3 words, 1M; 15M | 175; 568 | 175; 488 | Yes |
| `int` sums that take a whole posting, with the two kept rows above | Unfiltered paragraphs, 1M; 15M | 1,777; 15,447 | 1,732; 11,791 | Yes |
| The predicted rank is binomial and at most k; lookups are views of the cached arrays (not separated) | Unfiltered 2 or 3 words, 15M | 470 | 362 | Yes |
| Prediction at 1.5 deviations and 1%, not 2.5 and 2% | All, 1M; 15M | 302; 1,295 | 319; 1,272 | No |
| Candidates that share a losing term vector are removed before probing | Unfiltered canned replies, 15M | 13,456 | 11,256 | Yes |
| Prune as soon as the cutoff exceeds most single postings | The same | 11,164 | 8,658 | Yes |
| An attribute block keeps its last integer range; no bitmap for a segment outside the range | Range filters, 1M; 15M | 288; 899 | 301; 719 | Yes |
| Add postings straight from the mapped file | Unfiltered paragraphs, 1M | 1,676 | 2,063 | No |
| Decode and add 16 postings at a time | The same | 1,618 | 1,832 | No |
| Cache lookups from 3 blocks, and do not prefetch filter bitmaps | All, 1M | 257 | 265 | No |
| Keep each block's subtracted `df` with the cached lookup | Statistics, 15M, no writes | 217 | 196 | No: writes would reduce the gain |
| Cache the rows of rare filters as lists | Filters on assignee, group or tag, 15M | 2,032 | 1,978 | No: few repeated in 15,000 queries |
| Forbid inlining of the kernels | All, 1M; compiler seconds | 234; 24.6 | 233; 23.5 | No |

We expected 2x from tiles, guessing that the sums missed the L1 cache, and got nothing. The loop was bound by its
instructions. An `int` needs no shift, no second mask and no narrowing, which matters more than its size.

### Result

Seed 7, three alternating runs on one 8-vCPU machine, with only the keyword and filter classes replaced. For
`benchmarks/partition --role keyword-reader`, the segments were built once and linked into each run. Harness answers were identical.

| | Before | After |
|---|---|---|
| 15M, all queries, core-ms | 2.24, 2.41, 2.04 | 1.45, 1.56, 1.48 |
| Unfiltered | 2.35, 2.04, 1.88 | 1.34, 1.28, 1.05 |
| Filtered | 2.26, 2.09, 1.95 | 1.74, 1.65, 1.59 |
| Harness, 1M, k = 100: mean µs | 207, 263, 282 | 182, 236, 256 |
| p99 | 1,867, 2,423, 2,523 | 1,481, 2,020, 2,093 |
| Filters on assignee, group or tag | 210, 262, 282 | 211, 269, 295 |

One run of the unmodified command on a full build gave 1.47, 1.28 unfiltered and 1.35 filtered.

**The goal of 0.3 is missed by 5x, and the 1M-document cluster shows no clear gain.** In one run of each version on seed 1,
keyword readers took 1.02 and 0.94 core-ms a query, but the search kept its share of their samples (48% and 49%). It costs
twice as much there as in the harness, probably because other processes evict its data: reading 40 MB before each
query raised the harness's means to 407 and 392 µs.

### Old snapshots

A block in which more than one row in 16 has ended since the snapshot, or about one in 8 is newer than it, is counted again from
its postings instead of being corrected. At 1M documents, statistics 3,000, 60,000 and 250,000 writes in the past took 0.35, 3.2 and 13.9 ms
before, and 0.41, 2.5 and 2.9 ms after (one run of 600 queries, after a short warm-up).

## Conditions, sorts and facets

A request with any of them computes each block's exact set of matches as a bitmap, from postings and the subtracted-rows
bitmap. The usual scan then ranks the matches that have a query term. The others tie at 1 or 0 and are taken in id order.
The format has no positions, so a phrase is verified on stored text, and only for a row that would enter the page or must be
counted. That turns the predicted threshold off, because unverified rows would inflate it.

For prefixes we chose a SIMD scan of each term's first four bytes over a sorted dictionary. It needs no new format and no
sort in each merge, and the array is built on the first prefix query. Short prefixes were then bound by postings, which
order would not have helped, so their bitmaps are cached.

| 1M documents, 10 hits, mean / p99 ms | First version | After the change |
|---|---|---|
| One-letter prefix (cached bitmaps, prefetched records) | 21.1 / 27.4 | 1.1 / 3.6 |
| A query whose last word is cut at a random length | 6.3 / 26.4 | 2.5 / 8.1 |
| Three facets of a query (columns, not a callback for each posting) | 15.2 / 46.2 | 6.2 / 14.0 |
| Three facets of all documents | 27.3 / 51.7 | 11.9 / 18.9 |
| Sort of a query's matches (index from 1 match in 512 rows, not 128) | 1.9 / 7.5 | 0.8 / 2.3 |
| Match all; count; one excluded word; two-word phrase | | 0.5; 0.6; 0.8; 1.1 (means) |

## Open

- One dictionary and contiguous postings for a whole segment would turn runs of 14 lines into long ones. From the phase
  timings we estimate 20% at 1M documents; it needs a new format and an external merge of dictionaries.
- Paragraphs are a third of the time at 1M and 45% at 15M. Their top scores are far below the sum of their terms' bounds,
  so they read nearly every sparse posting. Clustering similar rows would give useful bounds for ranges of rows.
- An uncached filter still builds a whole bitmap: 1.9 MB at 15M documents.
- A phrase of common words that rarely occurs reads the text of every row that has the words.
- Ties among a few terms are linear in the number of tied rows. Statistics at an old snapshot are linear in the rows.
- Nothing was timed on real text.
