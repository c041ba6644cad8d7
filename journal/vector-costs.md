# The vector reader's remaining costs

## Problem

With AVX2 only, the vector readers were the largest cost of the main job: 1,446 of 3,292 core-µs a query on `whole-corpus`, 1,765 on `real-text`, 6,998 on `200-partitions`
and 527 on `tenants`. The aim was to halve each. **That aim is missed on every row**, and large batches on two partitions gained almost nothing.

Times are thread CPU on a virtual machine with a Xeon (family 6, model 207) and `-XX:UseAVX=2`, **at a load average of 40 to 90 on 32 vCPUs**. Variants took turns on the same queries in one JVM, each with its
own class loader, on `ManyPartitionsBenchmark`'s segments, runs and heads. A ratio is the median of 21 to 41 turns' ratios, from one process; differences under 5% are noise. The seed is 41 throughout,
for tuning and for results. Nothing here was timed with AVX-512 or on an AMD CPU.

## Roofline

| A search of 1M rows on 2 partitions, batch 60 | Share | Bound |
|---|--:|---|
| Sums for 64 queries: 15.8 ns a row | 36% | 11.3 ns for the kernel alone at best. Its 64 KiB of tables exceed the level 1 cache, and removing further instructions gained nothing |
| Selecting sums, transposing masks, entering windows | 16% | About 35 instructions a row, of which perhaps 10 can go (estimated) |
| Appending and reporting 6,500 candidates | 10% | |
| Scoring and accepting 2,900 rows | 19% | One cache miss each |
| Set-up, hits, deep searches | 15% | |

Outside the sums no function has over 8%. The recall at 100 is 0.93 to 0.94 in the lowest class against a gate of 0.90, so narrower margins would save about 4% (calculated) for a third of that distance.
An exit after half of the subspaces passes 28% of the rows for each query (calculated), so a group of 64 could skip none.

## Result

Core-µs a search in process, for the generated mix of queries and filters: median (range).

| Documents | Batch | `37c746d3` | After | Ratio |
|---|--:|---|---|--:|
| 1M generated, 2 partitions | 60 | 1,523 (1,346-1,829) | 1,473 (1,296-1,691) | 0.96 |
| 1M real texts, 2 partitions | 24 | 1,041 (782-1,236) | 955 (712-1,243) | 0.99 |
| | 1 | 1,790 (1,447-2,702) | 1,616 (1,338-2,079) | 0.91 |
| 1M real texts, 200 partitions | 12 | 4,024 (2,885-4,792) | 3,324 (2,501-4,243) | 0.86 |
| One partition of 5M among 200, with lists | 12 | 2,658 (2,027-3,303) | 2,219 (1,679-2,802) | 0.83 |
| | 64 | 2,112 (1,807-2,612) | 1,887 (1,480-2,890) | 0.92 |

The machine's speed varied by a factor of two between rows. **Most of the gain on 200 partitions comes from lower recall**: the lowest class has 0.997 at 10 and 0.974 at 100 on real text,
instead of 1.000 and 0.990, and 0.999 and 0.975 on generated text, instead of 1.000 and 0.992. At rank 1,000 the recall on generated text falls from 0.905 to 0.809.
The recall of 100M and 3B documents on 200 partitions, where the scores usually require more than 40 rows, was not measured again. On two partitions the hits were identical in all but a few turns.

In one run of a whole cluster, `real-text` at 1,200 queries/s took 1,607 core-µs in the vector readers instead of 1,765, with a recall of 0.986 and 0.942. The host was too busy for a usable run of the final code on the other rows.

## Each change

| Change | Effect by itself | Kept |
|---|---|---|
| Scoring at least 20 embeddings a partition, not 40. Client vectors keep 40, for which [query-lanes.md](query-lanes.md) had rejected this | 0.91 on 200 partitions, with the lower recall above | Yes |
| A base register for each half of a 64-lane entry: 4 instructions a subspace, not 7 | 0.90 of the kernel alone; 0.98 to 0.99 of a search | Yes |
| The sign as an absolute value, with a loop that prefetches the hits' ids | 0.96 at batch 4; 0.96 to 1.01 at 60 | Yes |
| A fence against spills in the half-table kernel, and no bounds checks for single slots | 0.93 at batch 4 | Yes |
| Keeping repeated filters' matches for collections of up to 8,192 rows in a segment | 0.96 on 200 partitions. The keyword lane shares it, untimed | Yes |
| Recomputing the required level only after a change; exact capacities for candidates | Not timed alone | Yes |
| Prefetching before the checked reads of list positions and filter columns | 1.00 at batch 12; 0.95 at 64, on 5M | Yes |
| Prefetching all lines of a window's selected blocks | 0.82 to 0.88 at batch 12 on 5M; 0.93 on 200 partitions | Yes |
| The same within long runs of blocks, which the hardware prefetches | 1.21 for a lone query on 1M; 1.05 at batch 40 | No |
| Prefetching every second line; two lines a block | 1.14; 1.05 | No |
| Exact scans: cached norms, 16-bit products, and a vectorized test against the minimum score | 0.77 on 10,000 documents. With the compiler's shifts and reduction of shorts, 0.84 to 0.92 | Yes |
| Comparing sums inside the sum kernel | 0.83 of sums and selection alone, but without masks and with a second kernel for client vectors. One variant was not inlined, and took 100 times as long | No |
| Codes widened to table offsets beforehand | 0.96 to 1.23 of the kernel alone | No |
| Scans wait 4 ms for each search of the last batch, not 2, so that batches grow from 250 queries/s on | Not timed alone | Yes |
| Scans up to 40 ms apart until 64 searches wait (`588186e4`) | Vector readers 1,239 core-µs instead of 1,446 on `whole-corpus`, but the p99 rose from 116 to 159 ms; on `real-text` from 65 to 155 | No |

**The sign.** A code is `axis + 32 * sign`. The half table holds `product + 16 + axis`, so `abs(entry - code)` is `16 + product` or `16 - product`: two instructions instead of a comparison, a subtraction and a blend.
A product below -16 is mirrored, in every kernel alike. That raises only rows with a strongly negative subspace, and the stored codes are unchanged.

Wrong guesses: I expected 40 ms to fit the latency budget, because the mean wait rises by only 5 to 10 ms. The mean of the broker's vector stage rose by 19, and the p99 by more.
I also expected a third fewer instructions to shorten the sums by a third.

## What remains

- On 200 partitions a search visits 600 sources and allocates 1 MB. Scoring and its bookkeeping take 32%, and binding filters 16% before the cache. A rule for single rows would let all partitions share one level,
  but needs its own guarantee that a page is filled.
- With lists, a batch waits three times for its slowest query or task. On 5M rows, one query's filter set-up or scoring took up to 4.6 ms of a batch's 4 to 14 ms on 28 simulated threads, before the prefetches.
  That probably limits `benchmarks/full-reader`. Letting the other queries proceed is not built.
- `bench operations` once reported 22.5 and 16.0 ms for vector searches with filters of 1% and 0.1%. A cluster of 600,000 documents took 3.7 and 2.5 ms, and the same code in process 2.9 and 0.7 core-ms at 1M from a cold start.
  The cause is unknown.
