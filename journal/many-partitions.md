# Many small partitions on one reader

The vector rule and codes below have been replaced: see [vector-rule.md](vector-rule.md) and [vector-codes.md](vector-codes.md).

## Problem

On one machine, release 0.3.0 held 10 to 20 times fewer queries with 1M documents on 200 partitions than on 2. Each reader
holds all 200, so after [merge-tree.md](merge-tree.md) the rest is the cost of each partition and source. Profiles of a cluster showed two causes:

- **The vector rule.** Every partition scored rows down to its own 16th hit, which is the collection's rank 3,200.
- **Dependent cache misses.** A partition had a large segment, one or more small ones, a run and a head. Each costs a query its
  end log search, dictionary lookups, monitors and filter bitmap, nearly whatever its size.

The rows are the same, so the bound is the cost on 2 partitions, plus the lookups: 600 sources, about 6 terms and two overlapped
misses of 15 ns are 0.1 ms (calculated). That is 0.4 ms in the keyword lane, and 1.5 in the vector lane on the machine below.

## Design

- **A rule for single rows.** From 24 partitions on, in a partition of at most 65,536 live documents, an embedding is eligible if it scores at
  most 0.25 or its estimate is within 0.10 of its score. No other row matters, so all of a reader's partitions share one minimum level
  and the result does not depend on which they are. A partition with too few matches at or below 0.25 to fill its share of the largest
  page is searched exactly. The limits 24 and 65,536 are estimates; only 200 partitions were measured. Client vectors keep the old rule.
- **A prediction.** The partitions so far are a random sample, which predicts the last hit's score. If it was too high, the query is repeated.
- **Fewer sources.** A flush inside a small head copies the later rows to a new head, not to a run, and a manifest keeps one segment
  of up to 1,024 rows after its oldest.
- **Shared state.** A vector batch visits one partition at a time. Keyword queries of one snapshot share each block's counts, and read them
  without its monitor.

## Each change

`ManyPartitionsBenchmark 200 41 1200` (the benchmarks' test sources; tuned on seed 1). Thread CPU ms a query: the median and range of three
runs, in which all variants ran side by side on an otherwise idle 32-vCPU AMD EPYC **with AVX2 only**. Each row includes those above it.
Rows with the same keyword code differ by up to 15%, so smaller differences show only a direction.

| Change | Keyword | Vector | Reader's writes; indexer | Kept |
|---|---|---|---|---|
| Before (`cb2060e`) | 2.24 (2.23-2.53) | 5.10 (5.08-5.50) | 0.08; 0.12 | |
| The rule for single rows, margin 0.09 | 2.57 (2.26-2.85) | **2.96** (2.79-3.19) | 0.08; 0.12 | Yes |
| No run at a flush | **2.32** (2.08-2.60) | 2.94 (2.81-3.25) | 0.06; 0.12 | Yes |
| One small segment | **1.92** (1.87-2.28) | **2.77** (2.71-3.13) | 0.06; 0.17 | Yes |
| A vector batch by partition | 2.11 (1.85-2.33) | **2.46** (2.39-2.69) | 0.06; 0.17 | Yes |
| Margin 0.10 | 1.93 (1.88-2.50) | 2.48 (2.45-2.71) | The same below | Yes, for recall |
| Shared keyword counts and source lists | **1.85** (1.60-1.98) | 2.55 (2.45-2.66) | | Yes |
| Prefetching the blocks' objects and the heads' slots | **1.71** (1.55-1.99) | 2.50 (2.43-2.90) | | Yes; the weakest: 2 to 8% against the vector lane in each run |
| Filters tested on a small head's candidates (`781f513`) | 1.69 (1.49-1.69) | 2.68 (2.51-2.75) | | No: one lane lost what the other gained |
| A segment's range and ended count from the heap | 1.62 (1.52-1.74) | 2.65 (2.52-2.83) | | No: slower in two runs |
| Prefetching short postings lists | 1.55 (1.50-1.59) | 2.56 (2.47-2.68) | | No: the unchanged vector lane moved about as much |
| The predicted vector score | 1.55 (1.44-1.60) | **2.38** (2.33-2.44) | | Yes |
| On 2 partitions: before | 0.27 (0.27-0.28) | 1.49 (1.48-1.57) | 0.04; 0.04 | |
| On 2 partitions: all rows above | 0.26 (0.25-0.27) | 1.47 (1.45-1.53) | 0.04; 0.04 | |

**Part of the vector gain comes from lower recall.** Over 1,200 queries, the lowest class had 1.000 at 10 and at 100 before, 0.989 and 0.987
with the margin 0.09, and has 0.994 and 0.992 now. The keyword lane is still four times its bound, with a flat profile.

## A whole cluster

`benchmarks/rate-ladder --duration 14s`, with and without `--partitions 200 --documents-per-partition 5000`: `whole-corpus`, 1M documents, seed 41,
8 pinned cores a cluster, on the same type of machine. The versions alternated, only twice each, with three clusters running at a time. Such short trials
judge neither `steady_state` nor `vector_recall`, so these are rates within the latency gates, not goodput. No checked answer was wrong.

| Highest passing rate, by run | 2 partitions | 200 partitions | Ratio |
|---|---|---|---|
| Before (`cb2060e`) | 1,500; 1,500 | 200; 200 | 0.13; 0.13 |
| The kept changes | 1,300; 1,500 | 450; 650, the top of the ladder | 0.35; 0.43 |

The worst pairing is 0.30. The scan is about three times faster with AVX-512 VBMI, which helps 2 partitions more, so expect a lower ratio there.

On 2 partitions at 1,500 queries/s, the new code used 5.44 and 5.57 cores against 5.58 and 5.56, with a p99 of 154 and 128 ms against 140 and 127.
At 1,750 both failed, but the new code refused 10% and 27% and the old code none; the cause is not known. The third cluster ran `tenants`, and
exceeded the run's time limit with both versions, so there is no figure for it.

## Not built

Shares are from profiles of a cluster on a busy machine.

| Option | Why not |
|---|---|
| Closing shared arenas in bulk | Closing was 1 to 2% of a keyword reader |
| Less work for each cut and partition | Following and applying the whole log was 2 to 3% of a reader |
| A flush that also merges the small segment | It would nearly halve the files. Creating them is a large part of the indexer's 0.4 cores, and installing manifests is 6 to 9% of a reader. But a flush would then depend on a segment that can be damaged |
| One keyword dictionary and attribute index across a reader's partitions | It would remove the lookups and bitmaps, half of the keyword time, but a call can name any subset of the partitions |

## Selecting merges

With 200 partitions, selecting merges in every step of the coordinator took 7.9% of the indexer's samples, and looking for erasure merges without an erasure 1.7%.
A partition without a due merge is now checked when its manifest changes or a task ends, and otherwise once a second. The gain was not timed.
