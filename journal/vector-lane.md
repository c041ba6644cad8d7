# Vector lane

The vector rule and codes below have been replaced: see [vector-rule.md](vector-rule.md) and [vector-codes.md](vector-codes.md).

## Problem

Hashed embeddings are nearly isotropic, so graph indexes fail on them: in early experiments HNSW needed 31 ms for recall
0.97 at 1M rows. The lane must reach recall 0.95 at 10 and 0.90 at 100, and replicas with different segment layouts must
return identical pages. The targets are 0.5 core-ms for k = 100 over 1M documents (1 ms unbatched), and 1.0 core-ms for
k = 10 on a 15M-row partition. The sections up to "Options" describe the first version, which missed all three.
The later ones describe what changed; today's search is in "Scoring by descending estimate" and "Better codes". **The 15M target is still missed.**

## Design

- Each row has its 64-byte vector and 16 product quantization (PQ) codes of 6 bits, in row order. Heads and segments share
  the layout, filters are ANDed into the scan, and merges copy bytes. Encoding takes 1.0-1.3 µs a row.
- Two rounds of sign flips and a Hadamard transform make any input close to Gaussian, so one fixed codebook serves all data.
  It is 150 rounds of k-means on 4 components of uniformly random unit vectors; its mean squared error is 0.180.
- A row is *eligible* if its score is at most 0.25, or its PQ estimate is at least `0.82 * min(score, 0.7) - 0.09`. The slope
  is the expected estimate for a given score, and the margin is about two standard deviations. A search returns the exact
  top k of the eligible rows.
- A partition is searched exactly if its live count times the partition count is at most 50,000, or if it has fewer than
  `max(64, 2000 / partition count)` eligible matches. The second rule fills the page under a selective filter, even one that
  matches only duplicates of an ineligible document. It costs about 2,600 scored rows a query.
- The scan uses a prediction of the final k-th score from the rows seen so far. Stripes where the prediction was too high are
  searched again for the skipped score range, so it affects only cost.

An ineligible row is absent from every page: it cannot appear later without breaking the order. That is about 3% of the rows
that score above 0.25, and none of the others. `exact` reaches every document.

## Measurements

`VectorLaneBenchmark` (test sources, up to commit 3eb83e2), thread CPU, median of 5 runs of 384 queries, real partitions with 10% of the documents
rewritten. AMD Zen 5 virtual machine, 32 cores, **load average 24 to 45**; repeated runs differ by 25% or more. One core read
8-10 GB/s from memory at about that time, against 24 GB/s in the early experiments. Recall compares ids, so ties can count as misses.

| Synthetic tickets, 1M documents, 8 partitions of 6 sources, k = 100 | core-ms | Recall at 10; 100 |
|---|---|---|
| Batch 1; 4; 16; 32; 64 | 3.15; 1.45; 0.90; 0.94; 0.83 | 0.969; 0.968 |
| One-word queries, batch 16 | 1.23 | 0.975; 0.973 |
| Paragraph queries | 0.95 | 0.972; 0.970 |
| Filter 50% | 1.23 | 0.962; 0.969 |
| Filter 10% | 0.97 | 0.966; 0.970 |
| Filter 2% | 0.73 | 0.971; 0.969 |
| Filter 0.5% | 0.86 | 0.975; 0.974 |
| Filter 0.1% | 0.77 | 1; 1 |
| `-XX:UseAVX=2`; `-XX:MaxVectorSize=16` | 2.0; 3.5-4.0 | 0.969; 0.968 |
| Exact, batch 64 | 10-13 | 1; 1 |

| Other cases | core-ms | Recall at 10; 100 |
|---|---|---|
| 15M documents, 7 sources, k = 10, batch 64 | 4.3 | 0.967 |
| The same, filter 10% | 3.7 | 0.971 |
| Real text, 228,000 rows, 18 cases, batch 16 | 0.37-0.71 | 0.965-0.988; 0.967-0.980 |

The real rows are the documents of banking77, GitBugs (Hadoop), MedQuAD and XQuAD plus their sentences. The cases are each
set's queries, single words and paragraphs, each with no filter, 10% and 2%.

In a new JVM, queries number 1, 2, 11 and 1,001 on 30,000 fake rows took 293, 8.6, 2.4 and 0.39 ms.

## Roofline

For 1M documents (1.1M rows with retained versions) and batch 16. Shares come from a profile of a 0.87 ms run.

| Stage | Bound | Measured |
|---|---|---|
| Scan arithmetic | 17,200 blocks at 7.3 ns (the same loop in C) = 0.13 ms | 0.28 ms with the next row |
| Scan memory | 17.6 MB / 16 queries / 9 GB/s = 0.12 ms; 2.0 ms unbatched | |
| Loading about 13,000 candidates | 64 bytes each at 9 GB/s = 0.09 ms | 0.19 ms |
| Scoring them | about 4 ns each = 0.05 ms | 0.15 ms with mask expansion |
| Visibility, eligibility, heap, reading 100 ids | | about 0.15 ms |

The Java scan takes about 12 ns a block at batch 32: `selectFrom` masks its indexes, which makes 48 vector operations of C's 32.
At 15M the scan's bound is 258,000 blocks at 7.3 ns = 1.9 ms, so **a flat scan cannot reach 1.0 ms there**.

## Options

| Option | Result | Decision |
|---|---|---|
| Seeded IVF with 4,096 lists + PQ | Early experiments: at 1M and k = 100, 0.98 ms in batches of 64; encoding 5.7 µs; 236 bytes a row at 100,000 rows. At 15M, 1.5-1.8 ms against 2.4-2.9 flat | It does not suit small segments. Built later for large partitions |
| Sign codes with popcount | Early experiments: 0.99 ms against 0.51 for flat PQ, at 1M and k = 10 | Not built |
| 21 codes of 3 components | Scored rows 12,400 to 6,900, but 1.22-1.26 ms against 1.04-1.16, and 1.83 against 1.05 at batch 4. Recall 0.955, with one component left uncoded | Rejected: memory traffic dominates |
| A helper method that returns a vector in the scan | Not inlined, so it allocated: 2.1 ms a query against 1.0 | Loads are written out |
| Scan over `byte[]`, or raw addresses | 12.3 and 12.6 ns a block, against 12.0-13.8 with bounds-checked segments | Segments kept |
| Two queries a pass | 24-26 ns a block for both | No gain |
| Codes in registers, tables streamed | 17.5 ns against 14.2 at batch 32; one variant was faster in one run only | No reliable gain |
| Several memory streams; software prefetch (in C) | 130-210 and 91-134 ns/KB, against 107-142 sequential | Bandwidth-bound; Java has no prefetch |
| Huge pages for native memory | 0.82-0.92 ms against 0.98-1.11, in separate runs | Within noise; segments are mapped files |
| One reduction for dot product and norm, no square root | 3.8-5.8 ns a row against 7.8-9.4; exact search 12 ms against 16-18 | Kept |
| Prediction allowance of 1 standard deviation, not 2 | Scored rows 13,200 to about 12,600; blocks searched again 20 to 580 | Kept 2 |
| Predicate `0.78 * score - 0.066`; `0.80 * score - 0.078` | Recall at 10 fell to 0.952; 0.955 under selective filters | Margin widened at low scores |

Recall at 100 is 0.968 where 0.90 is required. A smaller margin below the expected tenth score would spend that surplus on fewer
candidates. It was not tried: it needs the score distribution of the corpus, and a wrong assumption fails recall at 10.

## Second pass: the headline workload

In a running cluster the scan took 43% of the search time, re-ranking 26% and the page-fill check 16%. The first
measurements had used one uniform filter and no real attributes, so I measured again with the generated workload: 1M
documents in 4 partitions, 250,000 write requests applied (12% of the largest source's rows are ended), k = 100.

Separate runs on an idle virtual machine differed by up to 60%, which hid every gain. So each table below comes from one
JVM with one class loader for each variant, which take turns on the same queries. Cells are median thread CPU in ms.
Compare only within a row of one table. After the restructuring, 8,000 queries returned byte-identical results.

| Change, each on top of the previous one | Mixed, batch 16 | Unfiltered | Range filter |
|---|---|---|---|
| Run 1: first version; restructured; one segment class | 1.20; 1.00; 0.91 | 1.05; 1.07; 0.91 | 1.33; 0.70; 0.68 |
| Run 2: first version; both of those changes; no slice | 1.34; 1.10; **0.94** | 1.04; 0.94; **0.80** | 1.20; 0.62; **0.60** |

In run 2, batches of 8 went from 1.23 to 0.92 and single queries from 1.65 to 1.28. A second virtual machine of the same type was
about twice as fast: mixed queries went from 0.68 to 0.49 at batch 16, from 0.67 to 0.50 at 8, and from 0.76 to 0.59 unbatched. So the 1M
targets are met on that machine and missed on the first. In a whole cluster on the second, at 1,200 queries/s with writes, the vector readers' processes
used 0.57 core-ms a query. Their search time was 36% candidates, 27% scan, 13% page-fill check and 7% filter bitmaps.

- **Restructured.** A filter now selects blocks before the scan, stripes grow by selected blocks, and the prediction uses the
  fraction of matches, not of blocks. A date range matches rows that are adjacent in id order, so the old code reached
  them with a full-size stripe and no minimum score. The page-fill check also lost its square roots and stops early when
  too few rows match: its share of unfiltered queries is now 7%. These were not timed separately.
- **One segment class.** Heads were native segments and files were mapped segments. `reinterpret` gives both one class.
  I expected that to remove the allocation of each block's slice. It saved time, but the allocation stayed.
- **No slice.** The scan allocated 40 bytes a block: 719 KB a query, now 40 KB. A microbenchmark of the same loop and the
  earlier profile had both hidden it; the thread's allocated bytes showed it at once.
- The hits' timestamps are read in one short loop, so that the cache misses of their ids overlap. Not timed by itself.
- The reader's warm-up never reached the scan, because its collection was small enough for exact search.

| Tried | Result | Decision |
|---|---|---|
| A copy of the vectors and codes in huge pages | 0.92 against 0.91 at batch 16; 1.17 against 1.35 at 8; 1.71 against 1.92 at 1 | Rejected: it doubles the memory and needs native calls |
| No prefetch loop for candidates | 1.25 against 0.94 | Loop kept |
| Windows of 32 and 96 blocks | 1.07 against 0.91 at 128; 0.98 against 0.94 at 256 | 256 blocks, in the level 2 cache |
| Loading the next window from inside the scan | 17.7 against 12.2 ns a block | Rejected |
| Summing as a tree, not a chain | 7.0 against 8.3 ns a block, in a microbenchmark | Kept |
| Codes in registers, tables streamed, again | 13.2 against 8.3 ns a block | Rejected |
| A counted loop for contiguous blocks, to hoist bounds checks | 0.433 against 0.427 | No gain |
| Prediction allowance of 1.3 standard deviations; passes of 48 rows | 0.426; 0.437 against 0.427 | No gain |

Recall is unchanged: 0.962-0.983 at 10 and 0.968-0.977 at 100 in every approximate class, over 4,000 queries. I left the
surplus at 100 unspent. The tenth and hundredth scores are only about 0.055 apart (calculated), so a margin that depends on
the score alone would mostly trade away recall at 10.

## Inverted lists for large partitions

The first run of `benchmarks/partition` took **15.6 core-ms** a query at 15M documents (13.9 to 16.4), not the 4.3 above. I did not
profile it; the likely cause is the range filter problem above.

- A row's list is the nearest of 4,096 fixed directions: the signed axes of 32 randomly signed Hadamard bases. Finding it
  takes 1.4 µs, against 5.7 µs for a dense seeded codebook in the early experiments.
- In a partition with at least 4M live documents of the collection, an eligible row above 0.25 also needs a query-to-list
  cosine of `0.58 * min(score, 0.7) - 0.29`, and the PQ margin widens to 0.10. About a third of the lists qualify at the sixth
  score of 15M (calculated). The rule depends on the query, the row and the live count only.
- A collection with 2^20 rows in a segment gets a second copy of its codes in list order, plus each slot's row: 20 more bytes a
  row. Everything else stays in row order, so heads, merges, filters and small tenants are unchanged. Smaller sources are
  scanned flat, and the list of a hit is computed when it is offered. Lists are not padded.
- With a list margin of 0.275, recall at depth 6 was 0.959-0.971 by filter class. I chose 0.29, which gives 0.968-0.975.
- Computing the list of every duplicate of a canned reply took 15% of the time. Remembering the last vector cut it to 8%.

`benchmarks/partition` with its defaults, in core-ms a query (the range of three measurements), on 8-core virtual machines:

| Machine | All queries | Unfiltered | Filtered | Recall: all; unfiltered; filtered |
|---|---|---|---|---|
| The slower one | 4.65 (4.19-4.77) | 3.28 (3.07-3.51) | 5.90 (5.62-6.15) | 0.974; 0.970; 0.965 |
| The faster one | **1.94** (1.92-1.98) | 1.62 (1.62-1.65) | 2.28 (2.28-2.32) | 0.974; 0.970; 0.965 |

The 15.6 was measured on the faster machine, and includes none of the second pass, so the gain of the lists alone is not known.
The keyword lane, measured by a separate run of the benchmark on a third machine, took 3.20 core-ms (3.14-3.20), and 2.55 unfiltered.

What remains, from a profile: the scan 30%, loading and scoring candidates 26%, building filter bitmaps 20%. At depth 6 the
prediction has few hits to work with, so it admits about 2.6 times the candidates of the final score (calculated). A score floor
from the broker would remove that and shorten the scan; it is not built.

## Scoring by descending estimate

### Problem

In the 1M-document cluster the scan was only 22% of the search time. The rest followed from the rule: a margin of two standard
deviations at every score admits about 13,000 candidates, and the page-fill check scores more. The rule also spent recall
badly: 0.97 at both depths, where the gates are 0.95 at 10 and 0.90 at 100. I had rejected a depth-dependent margin because it
needs the score distribution. It does not: the search can observe the scores, provided that the observation is the same in every layout.

### Design

- The scan keeps each candidate's table sum as a one-byte *level*. A partition scores its candidates level by level, from the
  highest, and stops below `min(0.82 * s100 - 0.07, 0.82 * s10 - 0.085)`. `s100` and `s10` are the scores so far at the partition's share of
  those ranks (the first at least 16), rounded down to 1/512. Whole levels are scored, so the stopping level depends only on the live matches.
- It also continues until it has scored its share of the largest page (595 rows with two partitions). That replaces the page-fill check.
- Below the leading hits (72 with two partitions) the old rule applies, so deep pages keep their recall and pages still join.
- The scan predicts a level from a histogram of levels, not of scores, so it reads no vectors. Duplicates are capped in that histogram.
  If the prediction was too high the partition is scanned again: 1-2% of the queries.
- A row's list caps its level, so lists need no rule of their own.

### Measurements

Generated `whole-corpus` workload, 1M documents in 2 partitions of 7 sources, 100,000 write requests applied, k = 100, seed 7 (tuned on seed 1).
One JVM with a class loader for each version, which take turns; median thread CPU of 15 turns in ms. The 32-core Zen 5 virtual
machine had a load average of 27, and single turns differ by up to 3x, so compare only within a table.

| Batch | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 32, unfiltered | 32, filtered |
|---|---|---|---|---|---|---|---|---|---|
| Commit 3eb83e2 | 1.04 | 0.87 | 0.73 | 0.67 | 0.56 | 0.52 | 0.49 | 0.56 | 0.52 |
| With the margin 0.05 | 0.78 | 0.58 | 0.51 | 0.42 | 0.37 | 0.32 | 0.32 | 0.36 | 0.29 |

| Batch 32, a separate run | Time | Rows scored | Recall at 10; 100 | Lowest query class |
|---|---|---|---|---|
| Commit 3eb83e2 | 1 | not counted | 0.972; 0.973 | 0.962; 0.970 |
| **Margin 0.07 (chosen)** | **0.78** | 3,400 | 0.998; 0.972 | 0.995; 0.968 |
| Margin 0.05 | 0.63 | 2,200 | 0.994; 0.943 | 0.983; 0.930 |

The margin 0.05 passes both gates, but part of its gain comes from lower recall at 100, so the product uses 0.07. The final code, in 21 turns when the machine was
about half as fast, took **1.01 of the old time at batch 1, and 0.78, 0.80, 0.77 and 0.78 at batches of 8, 16, 32 and 64**. The margin and the number of collected
candidates belong together: with 0.07 and the count tuned for 0.05, there were 0.88 second scans a query and no gain. The figures below, up to
the `benchmarks/partition` table, used 0.045 or 0.05.

With `-XX:UseAVX=2` a query took 1.56 ms against 1.71, and with 128-bit vectors 3.8 ms in both versions.
Exact search of 5,000 and 50,000 documents takes 0.94 and 0.86 of its former time. Results are the same at every width; no ARM machine was available.

| Change, in order (seed 1) | Effect by itself |
|---|---|
| The new rule, first version | **Slower**: 0.99 ms against 0.74, in separate runs. A two-line helper in the scan loop was not inlined, so each block spilled all 16 tables |
| No call in the loop; loads through one constant segment (`NativeMemory`) | The kernel's share fell from 51% to 27%, and the total to about the old version's. In a whole process each load had tested bounds and owner thread, which the microbenchmarks never showed. Not timed apart |
| Visibility tested only for scored rows; results appended without a copy; fewer candidates collected | 0.79 of the old version |
| End timestamps read in batches, a score histogram in place of a sorted array, vectorized tables and filter masks | 0.93 of the previous |
| Filter words loaded 4 KB at a time | 0.87 of the previous for filtered queries |
| Hits buffered before the heap | 0.87 of the previous for exact search; 0.99 at 1M |

| Tried | Result | Decision |
|---|---|---|
| Codes in registers, aligned tables streamed (the index masks are then shared by the batch) | 5.3 against 7.8 ns a block from the cache, but 11.7 against 6.9 from memory, or 7.7 after a separate pass that loads the window | Rejected: it stalls on every block |
| Loading later codes from inside either kernel | 8.5 against 6.9 ns; 11.4 against 11.7 | Rejected |
| One compacted log of hits for the batch | 7.2 against 5.3 ns a block | Rejected |
| Windows of 24 and 64 blocks, against 32 | 1.01 and 1.04 | 32 blocks, in the level 1 cache |
| Aligned native tables and levels, no mask fill, one address check | 1.00 | Not kept |
| Fewer predictions; the histogram updated for each window | 1.00; 1.01 | Not kept |
| Lists at 500,000 rows; the 12 subspaces with most query energy | Calculated only: each saves about as much scanning as it adds candidates | Not built |
| Splitting one batch across cores | A lone query takes 0.8-2.7 ms by machine state, and two cores would save at most half | Not built |
| A score floor from the broker | The stopping level would depend on it, so it would have to be the same for every page and placement | Not built |

Roofline at batch 32: 17,000 blocks of 48 vector operations on four pipes are 204,000 cycles, about 0.06 ms; the kernel alone runs at 6.4-6.9 ns a
block on this machine (0.11 ms), and the 17 MB of codes add 0.03-0.05 ms when memory is not overlapped. The profile is now flat: scan 29%, loading
and scoring vectors 13%, building filter bitmaps 10%, collecting candidates 6%, visibility 5%, reading the hits 5%.

### Large partitions

Measured on 15M documents at depth 6, seed 1. Blocks are those scanned in the two segments with lists, of 223,000.

| Setting | Unfiltered: recall; blocks; second scans |
|---|---|
| The rule at ranks 3 and 6, as for small partitions | 0.959; not counted; 81% |
| Twice the candidates collected, list level `1.7 * cosine + 0.32` | 0.955; 102,000; 15% |
| The rule at rank 32, list level `1.7 * cosine + 0.26` | 0.960; 77,000; 10% |
| The same with slopes 3 and 5 | 0.959; 73,000; 10%. 0.964; 80,000; 10%. Filtered recall falls from 0.969 to 0.956 and 0.960 |
| Rank 40, `2.2 * cosine + 0.205`, and a prediction that treats candidates as clustered | second scans 0.5% |

The second scans had two causes. The score at rank 3 varies too much to predict a level. And in list order the rows seen so far are not a
random sample: one list near the query early in the scan raises the prediction.

With all of that, the time was still 0.92 of the old version's unfiltered and 1.04 filtered. Each window's few candidates waited for their own cache
misses when their slots were mapped to rows and tested against the filter. Two changes followed, measured at 4.2M documents:

| Change | Effect by itself |
|---|---|
| Slots resolved 1,024 at a time, and windows of 256 blocks for lists | 0.82 unfiltered; 0.81 filtered |
| Exact search below one match in 60 documents, not in 300 | 0.44 for a 1% filter; 0.78 for all filtered queries. One in 25 gave 0.87 |

The list of a row in a source without lists is now cached, 2 bytes a row; that was not timed by itself.

`benchmarks/partition --role vector-reader --seed 7 --queries 4096 --threads 3`, in core-ms, on one 8-core virtual machine that was slower than both earlier ones.
The first two rows ran at the same time, and the third afterwards.

| Version | All queries | Unfiltered | Filtered | Recall: all; unfiltered; filtered |
|---|---|---|---|---|
| Commit 3eb83e2 | 6.69 (6.67-7.00) | 3.79 (3.65-3.99) | 8.39 (8.12-8.68) | 0.973; 0.971; 0.972 |
| Margin 0.05 | 4.67 (4.40-4.83) | 3.35 (3.31-3.49) | 3.63 (3.42-5.76) | 0.965; 0.958; 0.971 |
| **Margin 0.07 (chosen)** | **5.48** (5.39-5.67) | 4.30 (4.26-4.61) | 6.50 (6.26-6.76) | 0.980; 0.976; 0.979 |

The targets of 1.0 and 1.5 are missed, and unfiltered queries are slower than before, at higher recall. The list constants were tuned with the margin 0.05.

Lists have now run in a whole cluster: 4.2M short random documents in one partition with two replicas, under writes, before the last tuning step.
For 60 queries each with no filter and with 10%, 1% and 0.1%, recall was at least 0.997 at 10 and 0.963 at 100, repeated requests at one snapshot
through both brokers returned the same hits, and five pages joined into the one-page result.

## Better codes, and filters on lists

### Problem

In a cluster at 1,000 queries/s, 69% of a vector reader's CPU was search: the scan kernel 25 points, loading and scoring vectors 12, collecting candidates 5 and
visibility 5. The rest was the JIT compiler (10), gRPC (7), and applying and sealing writes (5). I began with the bookkeeping and gained only 4%, so I measured the limits.

### Roofline

C and assembly loops on the 8-core Zen 5 virtual machine that all figures of this section come from. It runs at 3.25 GHz, and its speed drifted by 1.6x within minutes.

| Operation | Bound |
|---|---|
| One block: 16 loads, masks, permutes and additions | 5.7 ns from the level 1 cache; 7.2 from level 2 |
| A permute from two registers (128 entries) | The same as from one: 0.16 ns |
| Sequential read (in Java) | 45-60 ns/KB |
| A random row | 250-350 ns alone; 10-14 in a loop of loads; 5-8 with a prefetch instruction, which Java lacks |
| Scoring a cached row (in Java) | 4.3 ns |

| Core-ms, calculated for the final code | Scan arithmetic | Scan memory | Scored rows | Sum |
|---|---|---|---|---|
| 1M, batch 16 | 13,700 blocks: 0.08 | 17 MB / 16: 0.05 | 1,900: 0.03 | 0.16 |
| 15M unfiltered, batch 64 | 89,000 blocks: 0.51 | 240 MB / 64: 0.19 | 2,100: 0.04 | 0.74 |

From the cache the kernel was near its bound (5.3-7.9 ns at batch 12), but a table of twice the size is free, and each code's byte had two unused bits.

### Design

- **7-bit codes.** The codebook is 64 axes in both signs, from 400 rounds of k-means; the mean squared error falls from 0.180 to 0.130. The tables fill 32 registers,
  so the kernel makes two passes over a window. Older files are recoded when they are opened, because a level must be the same in every segment.
- **Corrected encoding.** The dot product of a row with its own encoding had a standard deviation of 0.044, and that error enters the estimate of every similar
  query. Two greedy replacements of a code bring it to about 0.014. In a simulation an estimate's error fell from 0.0425 to 0.0393, 0.0383 and 0.0380 with
  one, two and three. Encoding takes 1.32 µs, against 0.89 with the old codes. I had first dismissed this, having guessed that deviation too low.
- **Zones.** Rows ascend within a list, so a block holds rows of one or two of 64 row ranges. A date range skips the other blocks.
- **Filters in slot order.** Testing the candidates of a list scan costs cache misses in inverse proportion to the selectivity. The file now has each row's slot,
  and a filter is reordered if it is sparse or has been used eight times. The result is cached while the segment caches the filter, in at most a sixteenth of the heap.
  In the measurements below, exact search began below one match in 600 documents, not 60. That was then undone: it lowered the recall of a 1% filter from 1 to 0.992. A second, flatter line for the list level keeps the recall of filtered queries.
- The margins are 0.057 and 0.066, the narrowest tried at which no query class had lower recall than before.

### Measurements

One JVM with a class loader for each version, which take turns on the same queries; the median of the turns' ratios of thread CPU. Seed 1.

| Change, in order | 1M, batch 12 or 16 | 15M unfiltered | 15M filtered |
|---|---|---|---|
| Scores tested before visibility; ranks tracked, not searched (identical results) | 0.96 | not timed | not timed |
| 7-bit codes | 0.86 | 0.95 | 0.92 |
| Zones, slot order and list constants; with both rows above, against the release | 0.83 | 0.80 | 0.70 |
| Of that: windows of 32 blocks for lists, not 256 | | 0.92 | 1.13 |
| Vectorized mask fill; no masks for skipped windows | 1.01 | 0.95 | 0.98 |
| Tables and levels in aligned native memory | 1.00 | 0.97 | 0.98 |
| Scores added to the histograms in bulk; prediction in integers (identical results) | 0.93 | not timed | not timed |
| Corrected encoding, at the margin 0.055 | 0.95 | 0.97 | 0.97 |

| 1M documents, seed 7, 8,192 queries | Time at batch 1; 8; 16; 32 | Recall at 10; 100 | Unfiltered | Filtered |
|---|---|---|---|---|
| Release 0.2.0 | 1.38; 0.69; 0.53; 0.52 ms | 0.998; 0.973 | 0.998; 0.968 | 0.999; 0.979 |
| Now | 1.04; 0.50; 0.40; 0.39 ms | 0.999; 0.977 | 0.999; 0.971 | 1.000; 0.985 |

A query scores 1,900 rows, not 3,700. Results are the same at every vector width. With AVX2 a query takes 0.90 of its former time, and **with 128-bit vectors 1.08**
(1.04 and 1.29 before that kernel kept its tables in registers, and before the corrected encoding). No Intel or ARM machine was measured; a two-register permute may cost more there.

| 15M documents, seed 1, batches of one kind | No filter | Any filter | 0.1% | 1% | Tags | Date range | 8% | 40-50% |
|---|---|---|---|---|---|---|---|---|
| Time against the release | 0.72 | 0.67 | 0.94 | 0.56 | 0.64 | 0.59 | 0.69 | 0.64 |
| Recall of the release | 0.975 | 0.981 | 1 | 1 | 0.987 | 0.973 | 0.965 | 0.973 |
| Recall now | 0.977 | 0.982 | 1 | **0.992** | **0.986** | 0.978 | 0.975 | 0.974 |

Filters between 0.17% and 1.7% were searched exactly, so their recall is lower now, although that of filtered queries as a class is not.

In a whole cluster (`bench run`, 1M documents, seed 7, 1,500 queries/s, the second trial of 40 s), the release alternated with a copy that had only the new vector classes.
The keyword readers were unchanged, so their time shows the machine's drift. Against them, the vector readers cost 0.89 of before (ratio of medians).

| Core-ms a query, by run | Vector readers | Keyword readers | Ratio |
|---|---|---|---|
| Release 0.2.0 | 0.72; 1.11; 0.97 | 0.63; 1.15; 0.95 | 1.14; 0.97; 1.03 |
| Now | 0.78; 0.77; 0.81 | 0.85; 0.88; 0.88 | 0.92; 0.88; 0.92 |

Every first trial, on the cold cluster, failed the latency gates, as did the release's second trial in run 2.

`benchmarks/partition --role vector-reader --seed 7 --queries 4096 --threads 3`, in core-ms. In each of three runs both versions ran at the same time.

| Version | All queries | Unfiltered | Filtered | Recall: all; unfiltered; filtered |
|---|---|---|---|---|
| Release 0.2.0 | 4.93; 4.34; 4.46 | 3.03; 3.26; 3.63 | 4.68; 4.92; 3.91 | 0.980; 0.976; 0.979 |
| Commit 8275035, which also builds range bitmaps faster | 4.06; 3.19; 3.58 | 2.57; 2.47; 2.58 | 2.81; 3.41; 3.02 | 0.981; 0.978; 0.983 |

**The targets of 1.0 and 1.5 are missed**, by 2.6x and 2.0x. Halfway through these changes the kernel took 64% of an unfiltered query, at about 15 ns a block, so further
gains must come from fewer blocks or a quieter machine.

| Tried | Result | Decision |
|---|---|---|
| A score floor, from an oracle: the query's own final level | 0.81 at 15M unfiltered, with identical results | Not built: a broker needs a probing round to learn a floor, and its floor would be less exact |
| The same, 6 and 9 levels higher, as a floor from 200 partitions might be | 0.66; 0.61. The scanned blocks fall by only 26% and 31% | Not built: results would also depend on it |
| One pass, with 6 of 32 tables loaded for each block | 14-16 against 9-12 ns a block | Rejected |
| Four blocks in registers, tables streamed | 8.5 against 8.8 ns a block | No gain |
| Staggered windows, so that each query loads a part of the codes | 0.85-1.5 at 32 blocks, by kernel and run; up to 2.6 at 8 and 16 | Rejected |
| Windows of 64 blocks | 1.11 at 1M; 1.06 at 15M | Rejected |
| List slopes 1, 1.4 and 3.2; the rule at ranks 24 and 80 | 0.96-1.09, and the faster ones had lower recall | Slope 2.4 and rank 40 |
| Filter words loaded 1 and 16 KB at a time, not 4 | 0.98; 1.03 at 15M filtered | Not kept |
| Fewer collected candidates | 0.98-1.02, with up to 4% second scans | Not kept |
| 32 cells in each list; two sets of lists; skipping a block after half of its subspaces | Calculated only: 9% fewer blocks; the saved arithmetic equals the added memory traffic; 77% of the blocks pass | Not built |

Lists for segments below 2^20 rows would save about 8% of the blocks at 15M (calculated), but every partition of that size would pay for them in its merges.

## Client vectors

A float collection uses the same search with other codes. Training is impossible, because a level must be the same in every segment.

- **Codes.** One sign bit a component after a fixed rotation (at least 256 bits), and a scale: the RaBitQ estimator. The query has 4 bits a component, so
  a scan is four XORs and population counts for each word, with one row in each lane. Its error shrinks with `sqrt(1 - score^2)`, which is why
  anisotropic vectors work without centring. The margins are 1.0, 2.2 and 3 standard errors. An int8 scan would allow a proven bound, but reads
  eight times the memory (calculated, not built).
- **Scores.** The definition sums in component order. A vectorized float64 sum is within 1e-12 of it, so if both ends of that interval round to one
  float32, that is the defined score; otherwise the row is summed in order. Loading through the constant segment cut exact search from 28 to 15 ms at 200,000 rows
  of 384 components, in separate runs.
- **Exact search** is used up to 4M components (10,400 documents of 384), or 50,000 documents.
- **Storage.** Each collection has its own table, after the embeddings in the same file, so dimensions can differ within a segment. A row also keeps 80 zero bytes of
  embedding, which spares every other path a special case.

`FloatVectorBenchmark` (test sources), one partition, k = 100, seed 7, thread CPU in ms, on the loaded 32-core machine. **The vectors are synthetic**: clusters within
topics with a decaying spectrum, where unrelated documents score 0.15 (clustered) or 0.72 (anisotropic). No learned embeddings were measured.

| Documents x dimensions | Distribution | Batch 1; 32 | Exact, batch 64 | Recall at 10; 100 |
|---|---|---|---|---|
| 10,000 x 384 (searched exactly) | all three | 0.9-1.3; 0.6-0.7 | | 1; 1 |
| 10,000 x 1,536 | clustered | 1.2; 1.6 | 3.6 | 1.000; 1.000 |
| | anisotropic | 2.1; 1.7 | 3.7 | 1.000; 0.998 |
| | isotropic | 2.2; 1.9 | 3.8 | 0.999; 0.952 |
| 1M x 384 | clustered | 9.4; 2.7 | 44 | 1.000; 0.998 |
| | anisotropic | 21; 4.7 | 55 | 0.998; 0.996 |
| | isotropic | 32; 18 | 48 | 0.991; 0.964 |
| 1M x 1,536, on an 8-core virtual machine | clustered | 33; 6.5, and 45; 16 in a second run | 198, 148 | 1.000; 0.999 |

The exact times at 10,000 documents include compilation. Indexing with local merges took 32-53 µs a document at 1M x 384, and 158 µs at 1M x 1,536. Isotropic vectors are the worst case:
the scores are so close together that a few percent of the rows must be scored (calculated). The reader's warm-up has no float collection, so in a new cluster the first three
queries on 20,000 documents took 194, 87 and 48 ms.
