# Keyword lane: rows in length order, without term vectors

## Problem

The layout of [keyword-lane.md](keyword-lane.md) took 394 bytes a document and 1.5 core-ms a query on 15M documents. The target allows about
120 bytes and 0.5 ms. A prototype with one segment, no ended rows and prebuilt filters was 2.7 times cheaper at 15M. At 500,000 rows
without a floor, it gained nothing. We also expected a gain at 1M documents, above all on real text.

**The size goal is met. The speed goals are missed:** a large partition is 1.8 times cheaper, and small ones are as fast as before or slower.

## Design

- **One block for each collection and segment,** with its rows ordered by length and then id, and divided into ranges of similar length.
  In a range, a term has a *single* tier (frequency 1, so only rows) and a *counted* tier. Dense tiers are bitmaps or columns of bytes.
- **Sums that hardly depend on the length.** A term scores `idf * gain / (1 + norm)`, where `gain = tf * (1 + norm) / (tf + norm)` is 1 for a single
  occurrence. The scan adds `idf * gain` in 15 bits, and the length enters only through the cutoff. One scanner therefore serves a range of
  one length, a small tenant's only range and an unsorted head, and any number of terms. The scanner of [long-queries.md](long-queries.md) is gone.
- **MaxScore over tiers.** Each range adds its cheapest tiers until the rest cannot reach the threshold, and looks up the rest for the candidates.
- **Deferred exact scores,** from the postings, for about 1.5 times k rows.
- **Ties** are found by intersecting bitmaps, once one of their rows has lost on its id.
- **Sorted terms** make a merge a streaming k-way merge, and a prefix a range of records. A hash table serves whole terms.
- [Statistics come from the postings](ended-row-counts.md).

## Results

All are from one 6-vCPU AMD EPYC virtual machine with AVX-512. **Its speed drifted by 20% or more between runs.**

`benchmarks/partition --role keyword-reader`, seed 1 (also used for tuning), core-ms a query through the reader. Against 0.3.0, this includes
the probe's floor and the new attribute index.

| Documents | Release 0.3.0 | Now |
|---|---|---|
| 500,000, one run, before the last tuning | 0.128 | 0.100 |
| 10M, alternating, `--class-queries 0` | 1.10; 1.02; 0.95 | 0.59; 0.54; 0.57 |
| 15M | Its build did not fit on the disk | 0.62 with the defaults; 0.89, 0.64 and 0.56 with `--class-queries 0` |

In the 0.62 run, unfiltered queries took 0.08 ms for one word, 0.25 for an identifier, 0.35 for a few words and 6.4 for a paragraph.

A throwaway harness isolates this lane. It loads the previous lane and this one into one JVM, with the same rows and filter code, and alternates them
every 25 queries between writes. Both returned the same bytes; with a floor it compared only the statistics. The queries are those of 1M-document
workloads on seed 1. Up to three such JVMs ran at a time. Thread CPU µs a query, in three runs:

| Case | Previous lane | Now | Bytes a document |
|---|---|---|---|
| `whole-corpus`, 2 partitions, k = 100 | 392; 327; 352 | **454; 354; 391** | 405 to 117 |
| `real-text`, the same | 766; 822; 798 | 763; 853; 796 | 925 to 214 |
| `tenants` | 67; 64; 73 | 65; 63; 74 | 799 to 265 |
| `whole-corpus`, 200 partitions | 2,200; 1,994; 1,855 | **2,789; 2,516; 2,358** | 612 to 217 |
| 500,000 documents, with their own 4th score as the floor | 92; 88; 95 | 86; 87; 90 | |
| 2 partitions, a snapshot 60,000 writes old | 2,729; 1,739; 1,864 | 407; 315; 338 | |

At 15M the file has 103 bytes a document. Writing it is no cheaper overall. In µs a row, one run, compilation included:

| Previous to now | `whole-corpus` | `real-text` | `tenants` | 200 partitions |
|---|---|---|---|---|
| Flush | 3.7 to 4.7 | 7.4 to 10.1 | 5.7 to 4.7 | 2.4 to 5.5 |
| Merge | 3.1 to 3.4 | 7.7 to 4.8 | 4.0 to 2.5 | 3.2 to 3.7 |

The remaining figures are single runs of that harness **on a busy machine**; equal variants differed by 1 to 2%. With `-XX:UseAVX=2`, `real-text`
took 1,110 µs before and 1,082 now; with 128-bit vectors, 1,122 and 1,131. Requests with conditions, on 1M documents, without; with a filter:

| ms | Count | Sort | Two facets | Match all | Prefix | 1,500 terms |
|---|---|---|---|---|---|---|
| Previous | 0.83; 1.06 | 0.73; 0.87 | 3.3; 2.2 | 0.64; 0.81 | 2.6; 3.0 | 341; 273 |
| Now | 0.60; 1.23 | **1.18; 1.27** | 3.3; 2.7 | 0.49; 0.70 | 1.1; 1.4 | 48; 41 |

A sort pays for mapping its matches back to id order.

**A whole cluster has shown no gain.** In single short runs on 1M documents at 1,600 queries/s, keyword readers took 1.09 core-ms a query against 0.87 in
0.3.0. That build also differs in its analyzer, stored text and queues, and the JIT compiler still took 11% of its readers, so this lane's share of the loss is unknown.

## Each change

Cells are the time relative to the previous lane in the same JVM, at 1M documents. Changes in one row were not timed separately.

| Change | `whole-corpus` | `real-text` |
|---|--:|--:|
| First version: every survivor scored at once, `short` sums | 1.56 | 1.49 |
| Deferred scoring; SIMD decoding; visibility from a bitmap in block order | 1.37 | 1.34 |
| Two sums in an `int`; one bounds check for each tier; a column's curve for each chunk, which cut repeated searches from 15% to 0.2% | 1.26 | 1.12 |
| A wider initial margin; counting while the postings are in the cache; a simpler drain loop; both lanes on the new filter code | 1.13 | 1.09 |
| Bitmaps from 1 row in 40, not 16 (5 and 12 more bytes a document); measured with longer short lists, which were not kept | 1.10 | 1.04 |
| Loading the hits' ids in a loop of their own | 1.06 | 1.03 |

| By itself | Gain |
|---|---|
| Ranges that span a score ratio of 1.3, not 1.15 | 2% on both |
| A long query starts at the longer rows | 6% on `real-text`, none on `whole-corpus` |
| Excluding ties (on the 6-vCPU machine, three runs) | 3 to 6% with a floor; none at k = 100 |
| No heap for a signature with one row (the same machine, four runs) | 2 to 3% with a floor at rank 24 |
| Touching a list's lines before searching it | 3% at 15M |
| Touching the blocks' objects in stages (the same machine, three runs) | 1 to 3% on 200 partitions |

These gained nothing, and are not in the product:

- Prefetching for the lookups of all terms, for small terms, or for the next ranges' lists (11% slower at 15M).
- Dropping counted postings that miss the cutoff even with all other maxima.
- Testing a non-essential list against a bitmap of the essential rows, without adding it.
- Fusing the decoding kernels, or hiding their strides to prevent unrolling.
- Columns from 1 row in 16. Ranges of at most 16,384 rows, whose sums fit in the L1 cache, were 5 to 11% slower.
- Other constants of the planner, within a factor of two or more.

## Roofline, and our wrong guesses

| Operation, in the cache | ns |
|---|--:|
| Adding a decoded posting to a `short`; to an `int` | 1.3; 0.55 |
| Testing a posting against a bitmap | 0.75 |
| Searching one row in a list of 20; of 500 | 2.5; 10 |

At 15M a query adds about 118,000 postings, compares 420,000 sums and makes 1,900 lookups, in 170 ranges. With 20 ns for each cache line of
postings, an estimated 0.1 ns a sum and 20 ns a lookup, the bound is about 0.23 ms (calculated). The search takes three times that.

We expected the postings to dominate, as in the prototype. They are a third of the profile. The rest is flat: lookups 15%, planning 9%, listing a
filter's rows 6%, draining 6% and statistics 6%. The test with smaller ranges shows about 1.4 µs for each range of a mean query, and 12 µs for a paragraph.
We then blamed cache misses, but most prefetching gained nothing. We also blamed the late threshold, because ranges are no random sample. Giving
the search 98% of its true k-th score saved only 10%.

At 1M documents and k = 100, the threshold is too low for length order to skip much: 27,000 postings against 30,000 before. Term vectors gave an exact
score in one read, where postings need a search for each term. Those two cancel the gain.

## What to try next

- Plan once for several ranges of nearly equal length, and allow ranges of over 65,536 rows: fixed costs are about a third of a 15M query.
- Give identical texts one row, as the prototype did. That saves 8% of the generated postings, and needs weighted counts of ended rows.
- On small partitions, the cost follows the sources: each has its lookups, a `Postings` object for each term and a plan. Fewer small segments, or
  one dictionary for a reader's deltas, would gain more than any kernel.
- Share a batch's lookups and counts of frequent terms.
- Order real text by language or topic before length, so that whole ranges lack a query's terms.
