# One wide round for the keyword lane

## Problem

BM25 needs the whole collection's document count, total length and document frequencies at the query's snapshot. Release 0.3.0
asked every partition for them, and then asked every partition to search. In an early experiment on 400 machines, a second round to
all readers added 40 to 85 ms at the median. Scores must stay bit-identical to the reference, so approximate statistics alone are
no answer. The limit that we set: fewer than 1% of the `whole-corpus` queries may need a second wide round, in either lane.

## Design

1. **Probe.** The root searches one partition, which returns its statistics and its top `k` scores. `k` is a rank that is
   almost surely below the collection's last needed hit: 4 for the top 100 of 200 partitions, and 24 for that of 8.
2. **Estimate.** The root scales those statistics up, with each error pushed to the side of higher scores: a document frequency is 1.5
   standard deviations below the sample's, and the average length 1.5 above. The floor `F` is 0.5% below the probe's last score.
3. **Candidates.** Every reader returns its exact statistics, and the *signature* (length and term frequencies) of each row whose
   estimated score reaches `F`. Rows with one signature tie under any statistics, so it returns only their `d` lowest ids, where
   `d` is the depth for its share of the partitions. With over `2d + 8` rows, it raises its floor to 5% below that row's score, and says so.
4. **Proof.** The root adds up the statistics and rescores the signatures. A term's exact part of a score is at most `a * r[t]`
   times its estimated part `c[t]`, with `r[t] = idf[t] / idf'[t]` and `a = max(1, average / average')`. A withheld row has
   `sum(c[t]) <= F` for the highest floor of any reader, and `c[t] <= idf'[t]`. Spending `F` on the terms in descending order of `r`
   therefore bounds its exact score. The answer is exact if its last hit is strictly above that bound, and no truncated group ends before that hit.
5. Otherwise the root repeats the round with the exact statistics, at full depth and without a floor.

A wrong estimate costs time and never changes an answer. The vector lane has no probe; it is repeated if a reader may hold more than its `d` hits.

## Second rounds

`bin/tidemark bench rounds --seed 5 --queries 12800` (the command and its description in `docs/benchmarking.md` are in commit `bb979db0`). Seeds 1 to 4 were used for tuning, and
seed 5 only for the three tables of this and the next section. Pairs are for one and for two partitions a reader; a chained placement gives two.
200 partitions of 250,000 documents would have needed 34 GB of disk, which we did not have. All three keyword strategies returned the same hits for every query.

| Partitions × documents | Either lane, % | Keyword, % | Vector, % | Candidates a query |
|---|--:|--:|--:|--:|
| 8 × 5,000 | **0.10; 0.10** | 0.10; 0.10 | 0.00; 0.00 | 154; 154 |
| 8 × 250,000 | **0.08; 0.08** | 0.07; 0.08 | 0.01; 0.00 | 200; 197 |
| 32 × 5,000 | **0.14; 0.10** | 0.09; 0.09 | 0.06; 0.02 | 327; 323 |
| 32 × 250,000 | **0.12; 0.08** | 0.06; 0.06 | 0.06; 0.02 | 350; 344 |
| 200 × 5,000 | **0.51; 0.43** | 0.27; 0.34 | 0.24; 0.09 | 1,031; 993 |
| 200 × 60,000 | **0.40; 0.22** | 0.14; 0.14 | 0.30; 0.12 | 992; 958 |

The keyword lane by class, with two partitions a reader: percent repeated (candidates). The last two text classes have only 480 to 690 queries,
and a quarter of the texts come from a popular pool, so one text can move a class by percents. On 200 × 5,000, 4.7% of the identifiers were also repeated with exact statistics.

| Partitions × documents | 1 term | 2-3 terms | 4-8 terms | 9+ terms | Identifier | Filtered |
|---|--:|--:|--:|--:|--:|--:|
| 8 × 5,000 | 0.00 (58) | 0.10 (143) | 0.00 (200) | 0.92 (280) | 0.00 (387) | 0.02 (89) |
| 8 × 250,000 | 0.00 (158) | 0.01 (204) | 0.28 (212) | 0.31 (214) | 0.00 (195) | 0.10 (166) |
| 32 × 5,000 | 0.00 (141) | 0.12 (306) | 0.08 (390) | 0.15 (547) | 0.00 (809) | 0.10 (197) |
| 32 × 250,000 | 0.04 (290) | 0.09 (359) | 0.00 (362) | 0.00 (360) | 0.00 (317) | 0.04 (300) |
| 200 × 5,000 | 0.12 (463) | 0.07 (968) | 0.20 (1,186) | 0.73 (1,616) | 5.06 (2,111) | 0.51 (628) |
| 200 × 60,000 | 0.00 (694) | 0.07 (972) | 0.16 (1,043) | 1.31 (1,039) | 0.00 (1,539) | 0.08 (772) |

## The options

Thread CPU time of all readers' keyword searches, in core-ms a query, on a busy machine. It includes the probe and the repeated rounds, and **no messages**.
The strategies' batches alternate at random; equal variants differed by up to 5%.

| Partitions × documents | Statistics round (0.3.0) | Probe and floor | Cached statistics | Cached: repeated, % | Cached: candidates |
|---|--:|--:|--:|--:|--:|
| 8 × 5,000 | 0.19; 0.17 | 0.28; 0.27 | 0.40; 0.33 | 0.00; 0.00 | 269; 217 |
| 8 × 250,000 | 0.71; 0.65 | 0.77; 0.78 | 1.19; 1.01 | 0.02; 0.01 | 474; 359 |
| 32 × 5,000 | 0.62; 0.51 | 0.74; 0.71 | 1.20; 0.90 | 0.00; 0.00 | 659; 483 |
| 32 × 250,000 | 2.34; 2.24 | 2.16; 2.29 | 3.48; 3.05 | 0.01; 0.01 | 1,011; 700 |
| 200 × 5,000 | 2.71; 2.26 | 2.77; 2.61 | 4.60; 3.59 | 0.18; 0.18 | 2,652; 1,728 |
| 200 × 60,000 | 5.91; 4.73 | 4.95; 4.34 | 8.90; 6.59 | 0.04; 0.04 | 3,475; 2,169 |

- **The probe saves a wide round, and little search time.** We expected the floor to save a quarter to two thirds, as in the prototype.
  It saves 8 to 16% on 200 × 60,000, about nothing on 32 × 250,000, and costs more on few or small partitions. Today's lane
  already predicts a threshold, a signature costs more than a hit, and the probed partition is searched twice. Partitions of 15M documents were not measured.
- **Cached statistics** are from before edits to 1% of the documents: at 250,000, the 10 s of changes that one of the main job's partitions
  receives. They seldom fail the proof, but without a shared floor each reader searches for its own `2d + 8` rows, a depth that was not tuned for this option.
  The table also assumes a cache without misses. A broker that keeps each term of its last 25,000 queries (10 s) lacks a term of 39% of the
  queries, and with 250,000 of 13%. Each miss needs a probe or a statistics round anyway.

We chose the probe, because it is the only option with one wide round for over 99% of the queries.

## Tuning, and what failed

The first estimator used the sample's frequencies, took a term seen at most once as unique, and widened one margin by three standard
deviations of the idf and length errors. Cells are percent repeated; candidates; reader core-µs, on seed 1 with one partition a reader.
The other rows have both margins at 1% and the sample's average length.

| Estimator | 8 × 5,000 | 200 × 5,000 | 32 × 250,000 |
|---|--:|--:|--:|
| The first | 0.48; 265; 399 | 0.30; 1,198; 2,982 | 0.18; 382; 1,775 |
| The sample's frequencies | 5.79; 129; 280 | 1.68; 728; 2,897 | 0.45; 336; 1,696 |
| 1 standard deviation lower | 0.58; 149; 270 | 0.13; 937; 2,779 | 0.15; 356; 1,682 |
| **1.5** | 0.15; 157; 266 | 0.15; 1,038; 2,897 | 0.10; 380; 1,742 |
| 3 | 0.04; 185; 306 | 0.98; 1,458; 3,522 | 0.13; 420; 1,755 |
| 1.5, margins of 0.3% | 0.18; 152; 268 | 0.15; 1,007; 2,874 | 0.13; 347; 1,667 |
| 1.5, `k` at 4 standard deviations, not 3 | 0.08; 170; 269 | 0.10; 1,201; 3,086 | 0.05; 445; 1,797 |
| 1.5, a reader's floor at `d + 4` rows | 1.04; 142; 270 | 2.20; 944; 3,155 | 0.25; 358; 1,757 |

One margin for all terms pays for the rarest term's error on every row. A bound for each term pays only on that term's rows, and replaces three rules.
Beyond that, CPU time hardly depends on these constants. Three later seeds each found a fault:

| Seed | Fault | Fix |
|---|---|---|
| 2 | We had dropped the length error as useless. On 200 × 5,000, 9% of the identifiers failed: their last hit ties with the probe's. | The upper bound of the average length: 0.45%, for 2% more candidates. |
| 3 | With two of 200 partitions a reader, **1.4%** of the queries were repeated. `d` was rounded from 6.98 to 7, which is too few for 0.7% in each lane. | `d` is 8. The worst rate for 2 to 200 equal readers falls from 1.0% to 0.35% a lane (calculated). |
| 4 | 7% of the long queries failed. A raised floor follows estimated scores, whose excess a margin of 1% did not cover. | Its own margin of 5%: 1 failed long query in place of 25, on 100 × 60,000. 3 to 20% gave the same. |

These gained nothing, and are not in the product:

- **A higher limit for "unique" terms.** At 20 sampled documents it was among the best on 8 × 250,000 (0.13%), and repeated 6.7% on 200 × 5,000.
- **Deriving a one-term row's signature from its length and score,** without reading its terms. The total CPU time moved by less than its spread.
