# Keyword lane: a sample for the threshold, columns in bytes, and shared huge pages

## Problem

Keyword readers took 2,135 core-µs a query on `real-text`, 998 on `whole-corpus`, 4,653 on 200 partitions and 571 on `tenants` (Emerald Rapids with
`-XX:UseAVX=2`). We wanted half of each. The goodput of `real-text` was 0.76 of release 0.3.0's, and we suspected this lane.

**The goal is missed.** The changes below, each timed against the code before it, add up to about 7% of the search on `real-text`, 5% on `whole-corpus` and 11% on
200 partitions. `tenants` was not timed.

**Whole clusters cannot confirm gains of this size here,** at load averages of 45 to 93 on 32 vCPUs. Before the shared pages, two runs of `real-text` at 1,200 queries/s gave keyword
readers 2,019 and 1,671 core-µs, against 2,135 to 2,533 in three earlier runs. The second had other changes too, and passed every gate. The first failed the latency gate, and
its reference lacked the analyzer's new revision. With the shared pages, one overloaded run on 200 partitions at 500 queries/s gave 5,389, against 4,499 before, and no wrong answer.
It included the snapshot reuse below.

## Method

A throwaway harness loaded each variant with its own class loader into one JVM, with a node's options. The variants alternated after 12 changes and 6 single queries
with k = 100, on 1M documents (seed 3, also used for tuning), and returned the same bytes. Two partitions had three segments each, and 200 partitions had two.
Figures are thread CPU µs a query from single runs **on a busy machine**. Only those of one run are comparable, and equal variants differed by 1%.

## Release 0.3.0's lane is not cheaper

| `real-text` with the `standard` analyzer, identical hits | Search | Two changes | Fetch of 10 |
|---|--:|--:|--:|
| Release 0.3.0, with today's JVM options | 1,485 | 190 | 33 |
| Now | 1,354 | 219 | 72 |

The fetch pays for compression. The `multilingual` analyzer, which 0.3.0 lacks, adds 2% to the search, 16% to the changes and 19% to the keyword file.
A cluster of 0.3.0 at 1,200 queries/s refused 54% of them in our one run. Its keyword readers took 2,122 core-µs for each answer, of which only 1,040 were the search.
We cannot explain that figure, nor the goodput ratio. The harness has no concurrent threads and no large merges.

## Each change

| Change | `real-text` | `whole-corpus` | 200 partitions |
|---|---|---|---|
| Columns in bytes | 1,269 to 1,242; 1,340 to 1,315 | Not timed | Not timed |
| The sample, timed with the next change | 1,474 to 1,397 | 592 to 564, with a larger sample | Does not apply |
| A filter's cached rows are found before its values are looked up | | | 3,357 to 3,286 |
| Shared huge pages | Not timed | Not timed | 3,235 to 2,951 |

**Columns in bytes.** Up to 8 columns are added in one byte for each row, by a lookup in a table of gains, and only their sum is transposed. This replaced a
piecewise linear curve and a transposition for each column. We expected a third of the time and got two thirds: the lookups read 187 KB a query at about 5.5 GB/s.

**The sample.** The first ranges of a large block were scanned with a threshold of 0, and so added up every term. Each partition's second segment now goes
first, and predicts the threshold as if it had twice its share of the hits. Under a filter, its weight follows the filter's estimated matches.

| `real-text` | Time | Searches repeated |
|---|--:|--:|
| Starting at 98%; at 90% of the true 100th score | −19%; −14% | |
| All small blocks first, with no allowance for skew or filters | −1% | Not counted |
| Second segments first, with the filter's estimates | −8% | 3.2% |
| The same with twice their share, which we chose | −6% | 0.3%, as before |

Queries of over 20 terms gain nothing. If recent documents hold most of a query's hits, the prediction is too high and the search runs twice; the workloads have few such queries.

**Shared huge pages.** A file below 2 MiB had 4 KiB pages of its own. `PagePool` packs the preloaded ones into slabs of 8 MiB. It adds no slab, and releases freed
pages, while a 32nd of the memory budget is unused in it. An allocator that never frees gained the same (3,546 to 3,260). The vector lane's files use the pool too, and were not timed.

## What failed

| Attempt | Result |
|---|---|
| Columns from 1 repeating row in 20 or 24, not 8 | 0% to 3% in three runs, for a keyword file that is 12% to 17% larger |
| Planning with cheaper columns | 4% to 9% slower |
| Not looking up the terms that can add under 2% or 5% of the threshold | 1% to 2% slower |
| Five other constants of the planner, and twice the buffer of candidates | Within 1% |
| Clearing the tiles while marking their rows | Equal |
| No bounds checks in the Vector API | No gain, in separate JVMs and much noise |
| Prefetching the records, or the small postings, of many blocks together | 3% slower on 200 partitions |
| Reusing a block's snapshot while its rows do not change | 1.5% in the harness, where each query had its own timestamp. In a cluster, queries share timestamps, and the test for changes raised the capture from 4.4% to 7.1% of a reader |

## Where the time goes

Before the sample, a mean query on `real-text` visited 468,000 rows, added 57,000 postings, 1.5M bitmap rows and 187,000 column rows, and made 3,900 candidates,
4,100 lookups for bounds and 1,700 for scores. No step takes over a seventh of the search. On 200 partitions, a single word costs 2 µs in each of 600 blocks.

## Not tried

- Larger batches on 200 partitions. Six queries at one snapshot cost 13% less each (3,941 to 3,415), but an overloaded reader ran batches of 1.3, because a batch is limited to 10 ms of work.
- One index for all small partitions of a reader, and rows ordered by similarity.
