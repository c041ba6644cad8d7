# Keyword lane: batches, bit planes, and a flat profile

## Problem

Keyword readers took 1,078 core-µs a query on `whole-corpus` and 1,933 on `real-text` (Zen 3, AVX2), against budgets of 480 and 780.
About 70% of that is the search.

**The budgets are missed.** The search is 7% cheaper on `whole-corpus`, 13% on `real-text` and 28% on 200 partitions, and unchanged at
15M documents. Release 0.3.0's lane was not run in this harness, so why its readers are cheaper is still unknown.

## Method

A throwaway harness replayed recorded writes, manifests and queries (seed 3, also used for tuning) through one class loader for each
variant in one JVM. Variants alternated every 20 queries, after the L2 cache was evicted, and returned identical bytes; with a floor, only
the statistics were compared. One query in 20 had a permission filter. A partition had 3 or 4 sources. Figures are thread CPU µs a query on
an Emerald Rapids Xeon with `-XX:UseAVX=2` and a node's JVM options, **at a load average of 30 to 90 on 32 vCPUs.** Only figures of one run are
comparable, and differences of 2% are noise.

| 1M documents, k = 100, three runs | Before | After |
|---|---|---|
| `real-text`, 8 partitions, batches of 20 | 1,876; 1,708; 1,842 | 1,628; 1,500; 1,598 |
| `whole-corpus`, 8 partitions, single queries | 866; 764; 808 | 808; 700; 758 |
| Of those, unfiltered identifiers | 1,236; 1,136; 1,181 | 708; 616; 670 |
| Unfiltered single words | 220; 198; 206 | 211; 186; 197 |
| 200 partitions, batches of up to 20 | 3,064; 3,096; 3,065 | 2,143; 2,197; 2,281 |
| 15M documents with a floor from their own 4th hit, one run | 1,260 | 1,246 |
| Of those, identifiers with a filter; with a permission filter (few queries) | 1,017; 2,648 | 573; 472 |
| Unfiltered, 2 or 3 words | 377 | **412** |

The last row is a loss. A second run showed 6%, and none of three planner and prefetch constants explained it.
With AVX-512, `real-text` fell from 1,345 to 1,266 (one run).

## Each change

Single runs.

| Change | Gain by itself |
|---|---|
| A filter is bound to a small block at its first candidate; a lookup probes the hash table once, not twice | 7% on 200 partitions; none on 8 |
| `KeywordBatch`: each distinct term is looked up and counted once, and all queries visit a slice of blocks together | 17% on 200 partitions; **none on 8** |
| Tiles of bit planes; a cutoff for each tile; a range ends where its rows are too long | 5% on `real-text` |
| A range's counted lists are weighed together with SIMD, also in heads; the planner counts the cost of visiting all rows; only leading ids are prefetched | 6% on `real-text`, 3% on `whole-corpus` |
| Tiers are ordered by cost and benefit for each class of lengths; a posting that makes a candidate costs 10, not 40 | 3% on `real-text`; none on `whole-corpus`. A lookup cost of 10 without the order gained as much |
| A tie is recognized before the filter is tested | Filtered identifiers at 15M, above; none at 1M |
| Writing: a radix sort of terms, one reservation for each record, no `ProtectedRead` for a short list | 100 small collections, µs an operation, medians of 5 noisy rounds: flush 19.6 to 17.1, merge 12.0 to 9.7 |

| Without a gain, and not in the product | Result |
|---|---|
| Prefetching all terms' lists before exact scoring | 1,551 to 1,555 on `real-text` |
| A binary search without branches, in place of interpolation | Equal on `real-text`; 6% slower at 15M |
| Ranges of at least 10,000 rows and a score ratio of 1.9 | 2% on `whole-corpus`, in two JVMs |
| Finer length steps, a bolder predicted threshold, other margins and tier costs, listing masks of up to 2% | Within 2% |

## Where the time goes

| Work of a mean query, before | `real-text` | `whole-corpus` |
|---|--:|--:|
| Terms; terms found in a block; lists decoded | 8.5; 245; 444 | 5.1; 144; 387 |
| Postings added | 63,000 | 22,000 |
| Rows visited; bitmap rows; column rows, thousands | 583; 1,420; 166 | 178; 445; 23 |
| Candidates; lookups; rows scored | 4,400; 4,300; 203 | 1,800; 550; 169 |

Afterwards, `real-text` spends 24% on tiles and columns, 15% on lists, 13% on lookups of rows, 13% on terms and counts, and 11% on filters.
A real question's 100th score is a third to a half of the sum of its idfs, so most of its terms are essential, and half of the rows must be visited.
The true 100th score as the first threshold would save only 16% of the postings and 12% of the visited rows.

## Wrong guesses

- **Cache misses.** Repeating each query at once made it only 17% (`real-text`) and 26% (`whole-corpus`) cheaper. The lane is bound by instructions,
  which is why batches and prefetching gained nothing on large blocks.
- **The bitmap kernel.** It fell from 2.4 ns (in queries) to 0.6 ns (in the L1 cache) for 16 rows, and we expected 15%. But comparing the sums takes 2 ns for 16 rows
  whatever the number of bitmaps, a range has only 2.4 of them, and a column must now be transposed.
- **C2's loops.** Without strip mining or unrolling, the time changed by under 2%. The default inlining limits gained 8% over a node's reduced ones.

## What C2 does with the Vector API on AVX2

- A helper method of a large kernel is not inlined (`NodeCountInliningCutoff`), even with `CompileCommand=inline`. Its vectors are boxed: 14 MB a query.
- A constant shift of shorts takes its count from a register, which it can reload at each use. A shift of ints has an immediate operand.
- `mask.toVector()` is a `vpblendvb`, and `ShortVector.rearrange` takes 10 instructions, none of which leave the loop.

## What to try next

All gains are estimates.

- A new format with 4-bit gains, in tile order, for terms that often repeat in a row. It would replace the columns and two thirds of the added postings, and make
  their lookups one read: 17% on `real-text`.
- Fewer sources. Heads and small segments have 8% of the rows and took 22% to 28% of the scan.
- A filter's columns in the lane's order, and a cheaper binding of its values: testing and binding are about 40% of a short query with a permission filter.
