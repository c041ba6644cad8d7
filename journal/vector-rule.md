# A vector rule for the collection's top hits

## Problem

A 15M partition of 3B documents took 3.5 core-ms a query. The target allows 0.5, and 0.9 was required. Release 0.3.0 reached a recall of 0.98 for each partition's top 6, which is the
collection's rank 1,200. The gate is for the collection's top 10 and 100. An early experiment met it in 0.34 ms with one segment, and with thresholds that were fitted to one generator and needed
each filter's exact match count. The product's rule must depend only on the request and the snapshot, and hold on any text.

## Design

- **Margins are miss rates.** After a fixed rotation, the errors of a row's level and of its list's score depend on the row's score, and not on the data. So a margin in standard deviations at a known score
  is a recall for any corpus. Only the collection's 10th and 100th scores are unknown.
- **A partition estimates them from its own scores.** Up to 12 partitions, it takes its share of those ranks. Above that, it extrapolates from its 8th distinct score as random vectors would, in
  `atanh(score)`. Clusters make the tail heavier, so this errs low, which costs time and not recall. Duplicates would err high, and count once.
- **Lists in two bands.** From 2M documents, a partition first searches the lists that random vectors would need. If the estimate then needs clearly more, it adds them. So a filter needs no
  match count: its estimated selectivity only decides how much the first scan reads ahead.
- **Deep pages** keep a rule for single rows below the leading hits, so pages join and every row that scores at most 0.25 is reachable.
- **Codes are stored once**, in list order from 700,000 rows: 86 bytes a row instead of 104, and 80 below that. Smaller sources are scanned whole, and a row's list is computed when it scores high enough to matter.
  Assigning every row a list in the head took the encoder from 2.2 to 5 s for 1M rows, mostly in uncompiled vector code.

The same rule replaces the separate one for many small partitions, and serves client vectors.

## Result

`benchmarks/partition --role vector-reader --threads 2`, seed 1, on a 4-core Zen 5 virtual machine. Each figure is a run's median, in core-ms, and the versions alternated. The rule was tuned on that seed and on the early experiment's neighbours; the
3B neighbours of another seed take three core-hours.

| 15M of 3B documents | Core-ms | Lowest class's recall at 10; 100 |
|---|---|---|
| Release 0.3.0 | 2.75; 3.32; 3.32 | not measured |
| Now | **1.12; 1.37; 1.40** | 0.976; 0.954 |
| Now, with AVX2; with 128-bit vectors (one run each) | 2.18; 3.45 | The same answers |

**The gain is 2.4 times, and the required 0.9 ms is missed.** Much of the gain is the lower recall: the scan reads about 37,000 blocks instead of 89,000. In the first run, unfiltered queries took 0.74 to 0.90, and paragraphs 1.76, which include canned
replies with up to 75,000 duplicates. Filters took 0.90 to 1.13 (date ranges, 0.1%, 40 to 50%) and 1.95 to 2.31 (1 to 13%), and permissions that never repeat 1.80.

**The batch decides the cost**, because any batch above about 16 reads nearly all 240 MB of codes. An earlier build took 2.51, 1.54 and 1.32 with batches of at most 16, 64 and 128. A batch of 128 occupies one core for 140 to 180 ms.
Splitting a batch across cores by slot range would shorten that, and is not built.

| Other collections | Lowest class's recall at 10; 100 |
|---|---|
| 15M x 8 partitions, generated | 0.980; 0.944 |
| 4M x 25, real text | 0.971; 0.928 |
| 2.1M x 1, generated, also by filter | 0.975; 0.935 |
| 500,000 x 200: generated; real text | 0.995; 0.964. 0.992; 0.964 |
| 500,000 x 2: generated (0.3.0: 0.997; 0.969); real text | 0.994; 0.946. 0.993; 0.946 |
| 5,000 x 200, generated, at rank 1,000 | 0.82 |
| 2.2M x 1 client vectors with lists: 323,000 all-MiniLM-L6-v2 vectors, and weighted sums of pairs of them | 0.975; 0.960 |

## How much is overhead

The early experiment took 1.16 ms at 0.3.0's effort, and the product 2.7 on another machine. I did not separate that gap into code and machine. Run at about the same time, on the same 15M vectors in one segment, unfiltered and at batch 128,
the experiment took 0.35 ms for 26,900 blocks, and this lane 0.57 for about 35,000. The experiment's scan takes 11.4 ns a block, and this kernel about 11. The rest, a third of the time, is the batch driver (11%),
candidates and their prediction (7%), resolving and scoring rows (7%) and lists (4%). In the whole reader, 92% of the CPU time is in the search.

| Roofline of the mix at batch 128 | Bound | Share in a profile of a 1.45 ms run |
|---|---|---|
| 37,000 blocks at 4.8 ns, from the level 1 cache of an idle core | 0.18 ms | 45% for both rows |
| 240 MB / 128 at 11.8 GB/s | 0.16 ms | |
| Driver; selecting lists | | 12%; 3% |
| Filter masks, match counts and visibility | | about 15% |
| Candidates; their rows and vectors | about 0.04 ms | 6%; 7% |

## Each change

| Change | Effect by itself | Kept |
|---|---|---|
| The rule with 4,096 lists, at batch 128 instead of 64 | 0.53 of 0.3.0's time | Yes |
| 16,384 lists, with a larger candidate target | 0.93; 38,600 blocks instead of 53,200 | Yes |
| Twice the candidate target with lists (now 1.6 times) | Second scans for levels from 7% to under 0.1%. One shares no memory reads, and costs about five queries | Yes |
| Sparse masks read through their summary, masks only below 1 match in 24, and a wider tolerance for the first lists | 0.95 | Yes |
| A second band scans only the blocks that it adds | 0.89 | Yes |
| Exact search up to 1 match in 600 | A 0.1% filter from 2.27 to 0.98 ms, in separate runs, and recall 1. Counting costs other filters about as much in all | Yes, for its recall |
| The same without lists, up to 1 in 200, 80 or 40 | 0.98 to 1.02 at 1M rows; 1.02 to 1.14 at 500,000 of 200 partitions | No |
| Reading ahead less or more for filters | 1.02; 1.02 | No |
| Lists (4,096) at 500,000 rows on 2 partitions | 1.73, and 1.46 with AVX2: 74% of the blocks, and more candidates | No |
| The same on 200 partitions | 1.08 after tuning; 0.87 with AVX2 before it | No |
| List order at that size, without using the lists | 1.12 | No |
| List margins of 1.55 and 1.25 for all partition counts | 0.968; 0.946 at 3B, but 0.948; 0.894 for one filter on one partition | No |

The last row was a wrong guess: the low extrapolation had been supplying part of the margin, and a collection on few partitions has none.

Lists gain little for client vectors at 2.2M rows, because real scores are low and a query reads 47% of the blocks: 0.75 of the flat time alone, and 0.94 to 1.13 at batch 16. That was before narrower margins and smaller scoring
steps, which I did not time. Larger partitions have higher scores and longer lists.

## What remains

A 500,000-row partition of 200 takes 0.11 ms, against the early experiment's 0.04 with 1,024 lists. Those would cut its scan to a third (calculated), but a segment does not know its collection's partition count, and the same order
slows a collection on two partitions. Passing that count to the writer, and taking the first 8 of the 128 bases as coarse lists, is the next step.

One rule for all shapes made 200 partitions of 5,000 rows on one reader 1.37 times slower with VBMI, because each partition again ranks its own hits. Its profile is flat.
