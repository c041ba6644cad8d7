# Keyword lane: bounds for groups of 8 rows

## Problem

Keyword readers take 2,135 core-µs a query on `real-text`, 998 on `whole-corpus` and 4,653 on 200 partitions (Emerald Rapids with
`-XX:UseAVX=2`), against budgets of 700, 500 and 2,200. On `real-text`, the scan is 55% of a reader, exact scores and hits 9%, terms and
counts 7%, indexing changes and installing segments 13%, and fetches 3%. So even a free scan would leave about 960 core-µs.

**The budgets are missed. Nothing below made the lane faster,** and the [tiles](keyword-batches-and-tiles.md) stay.

## Method

A throwaway harness ran single queries with k = 100 between writes, on 1M documents (seed 3) with three segments and a head in each
partition (two segments on 200 partitions). Figures are thread CPU µs a query, from single runs on a busy machine. Separate JVMs with the same code differed by up to 10%.

## Group bounds

The commit "Try bounds for groups of 8 rows in the keyword scan" has the code, and the next one reverts it. A term in at least 1 of 128 rows gets two
cached bytes for each 8 rows: their highest gain, and a mask. SIMD adds the gains, which is an eighth of the tiles' arithmetic. Only groups
that reach the cutoff get a sum for each row, from one term's masks after another. The answers were identical.

| `real-text`, 8 partitions | All | 1 term | 2 or 3 | 4 to 8 | 9 to 20 | More |
|---|--:|--:|--:|--:|--:|--:|
| Tiles, µs (classes without filters) | 1,495 | 353 | 481 | 972 | 1,475 | 5,461 |
| Groups, µs | **1,876** | 320 | 507 | 1,003 | 1,604 | 8,578 |
| Groups visited, thousands (with filters too) | | 43 | 64 | 90 | 104 | 105 |
| Groups that reach the cutoff | | 1,259 | 2,408 | 4,454 | 6,308 | 15,973 |
| Masks applied | | 1,137 | 3,031 | 14,846 | 31,184 | 283,935 |
| The same, given the true 100th score | | 212 | 855 | 4,952 | 12,093 | 164,645 |

The pruning works: 85% to 97% of the visited groups end at their bound. But we expected 1 to 4 ns for a mask, and the profile implies about 14.
The tiles add a bitmap's 8 rows in about 1.3 ns, so a few percent of surviving groups cancel the gain. Adding the gains ran at about 4 GB/s, and rows that
share a group with a higher frequency need a lookup, which took another 10%.

## Other attempts

| Change | Result |
|---|---|
| Compaction loops that build a bit mask first, so that no store address depends on a load | No gain with tiles or groups. We guessed that speculative store bypass was off; a C loop took 2.0 ns against 1.8, so it is on |
| C2's default inlining limits, on top of that change | No gain, in separate JVMs; that cannot rule out the earlier 8% |
| 2 partitions instead of 8 | 1,317 against 1,467, so fewer sources would gain little on `real-text` |

These five alternated for each query in one JVM, with warm caches. None gained more than 2% on any of the three workloads:

- Probing all open terms' bitmaps before searching any counted list.
- Testing the filter before the lookups.
- The lowest margin for tiers in heads.
- Chunks up to four times as large in ranges with columns.
- Binding a filter late in blocks of up to 512 expected candidates, not 64.

## Allocation

A query allocates 77 KB on 2 partitions of `real-text`, and 674 KB on 200 partitions of `whole-corpus`. Two of the collector's arrays now belong to the
thread (4.4 KB at k = 100, calculated), and a query's tier orders share their sort keys. Neither was timed. `KeywordAllocationTest` bounds a search's fixed
allocation, and that for each term and block. The `Postings` object for each term and block remains.

## Not tried

4-bit gains in tile order, rows ordered by similarity, and bounds for term pairs. Similar rows in one group would also reduce the surviving groups.
