# Vector scans with a query in each lane

## Problem

On Zen 3, which has AVX2 only, the vector readers took 1,655 core-µs a query at 1M documents, against a budget of 600. The scan kernel was 75% of a search, and a
batch shared only its memory reads: batches of 16 and 64 cost the same. A batch also ran on one thread, so 128 queries on 15M documents took 280 ms or more.

Unless stated, times are thread CPU on a virtual machine with a Xeon (family 6, model 207) and `-XX:UseAVX=2`, **at a load average of 30 to 60 on 32 vCPUs**. Variants took turns
on the same queries in one JVM, each with its own class loader, and a ratio is the median of the turns' ratios. Differences under 5% are noise. All figures are from seed 1.

## Options for the kernel

A lookup for 32 rows takes ten vector instructions: C2 masks the index, expands a 256-bit `selectFrom` to `vperm2i128`, two `vpshufb`, an addition and a blend; the sign takes three more, and the sum one.

| Kernel alone | ns a row | ns a row and query | Decision |
|---|--:|--:|---|
| Rows in the lanes, as before | 1.23 | 1.23 | For up to 9 queries |
| The same, with the sign as an XOR | 1.20 | 1.20 | No: `VectorMask.toVector` compiles to a blend |
| The same, unrolled over 4 or 16 subspaces | 1.5 to 1.7 | 1.5 to 1.7 | No: C2 hoists all loads and spills them |
| The same, with sign masks that a batch would compute once | 0.95 | 0.95 | No: twice the bytes in the level 1 cache |
| **32 queries in the lanes** | 9.7 | 0.30 | Chosen |
| **64 queries in two vectors** | 17.1 | 0.27 | Chosen |
| 32 queries: codes scaled beforehand; eight rows from one load; two passes | 10.4; 10.8; 10.2 | | No gain |
| 16 queries | 10.3 | 0.64 | No gain, so the tables' size is not the limit here |
| 32 queries, with a loop over the subspaces | 21.7 | | No |
| One masked row at a time, in scalar code | not timed alone | | For under 6 matches a block |

With the queries in the lanes, a row's code is the address of one table entry for all queries. A row takes 16 scalar and 16 vector loads and no permute. At three loads a cycle that is 11 cycles, or about 4 to 5 ns;
the fastest turns took 7.2. The format and the levels are unchanged. With AVX-512 VBMI one permute already serves 64 rows, and groups took 1.09 of the time, so that CPU forms none.

Bit-sliced codes would need about as many instructions a row as a full group (calculated), and a new format; [vector-codes.md](vector-codes.md) has their trial.

## Design

- **Groups.** The scheduler sorts a batch's scans by their separate cost, and forms groups of 32 or 64 while that saves time. Filter bitmaps are transposed to the lanes, four blocks at a time.
- **Split by rows.** Each thread buffers a query's candidates and reports them under that query's lock, which returns a higher level. A stale level collects too much, and never too little.
  Set-up, scoring and reading the hits are split by query.
- **Small partitions** stay on one thread each, and all threads share a query's top k.

## Result

**The hits are identical to those before**, in every turn below, so no gain comes from lower recall. Both sides have preloaded files. Core-µs a query for the generated mix of queries and filters: median (range).

| Documents | Batch | Before | After | Ratio |
|---|--:|---|---|--:|
| 1M generated, 2 partitions | 1 | 1,741 (1,405-2,099) | 1,794 (1,533-2,288) | 1.06 |
| | 16 | 1,528 (1,274-1,794) | 1,181 (929-1,490) | 0.77 |
| | 32 | 1,460 (1,250-1,716) | 775 (650-1,018) | 0.53 |
| | 64 | 1,444 (1,227-1,663) | 710 (605-855) | 0.48 |
| 1M real texts | 1 | 2,034 (1,437-3,280) | 1,988 (1,521-2,869) | 0.88 |
| | 16 | 1,763 (1,441-2,087) | 1,409 (1,096-1,639) | 0.78 |
| | 32 | 1,665 (1,492-1,951) | 818 (687-1,031) | 0.52 |
| | 128 | 1,506 (1,175-1,928) | 794 (625-992) | 0.51 |
| The same with VBMI | 1 | 1,174 (1,014-1,454) | 1,173 (1,088-1,428) | 1.00 |
| | 32 | 685 (583-839) | 651 (531-832) | 0.95 |
| 1M on 200 partitions | 4 | 4,505 (4,221-4,916) | 4,522 (4,022-4,841) | 0.98 |
| | 32 | 3,221 (2,869-3,530) | 2,459 (1,946-2,986) | 0.78 |
| 15M of 3B | 32 | 5,235 (4,591-5,773) | 4,762 (4,152-5,044) | 0.90 |
| | 128 | 4,671 (4,175-4,878) | 4,174 (3,713-4,331) | 0.89 |
| The same with VBMI | 128 | 1,819 (1,672-2,064) | 1,774 (1,562-2,388) | 0.98 |
| 30,000 synthetic client vectors of 384 components | 32 | 413 (301-482) | 224 (156-255) | 0.54 |
| The same of 1,536 | 32 | 1,428 (1,282-1,650) | 708 (562-762) | 0.47 |

**The budget of 600 is missed**, and so are the aims for 200 partitions and for 15M documents. In a whole cluster on the same machine, the vector readers took 1,350 to 1,420 core-µs a query at 1,800 to 2,400 queries/s.
An early version took 1,705 on a heavily loaded Zen 3 host, at batches of 18: no gain. A group's pass has a fixed cost, so it pays only from batches of about 30.

## Each change

| Change | Effect by itself | Kept |
|---|---|---|
| Groups | 0.51 at batch 64, 0.58 at 32, 0.91 at 16 | Yes |
| Scalar sums under sparse filters, and groups by cost | 0.68 for a 1% filter at batch 8; 0.98 for the mix at 64 | Yes |
| 30% more candidates | Second scans for unfiltered real text fell from 0.106 to 0.015 a query; 0.95 | Yes |
| Half the transposition for 32 lanes, and one selection loop | 0.94 at batch 22; 1.03 at 64 | Yes |
| Exact search: no prefetch loop for consecutive records, and no division for low products | 0.66 on 20,000 documents | Yes |
| Splitting for 8 threads at 1M; for 28 at 15M | 1.09; 0.96 to 1.07 of one thread's CPU time, in successive runs | Yes |
| 200 partitions split by partition, not by rows, on 4 threads | 0.82 at batch 4; 0.86 at 32 | Yes |
| Testing masks on the candidates, without transposition | 0.94 at batch 22, 1.07 at 64, and 1.26 for permission filters | No |
| Accepting levels in bulk, with a vectorized sorted insertion | 0.98 to 0.99 | No |
| One candidate log for a group, not a list for each lane | 0.98 to 1.02 | No |
| Scoring at least 20 rows a partition, not 40 | 0.86 on 200 partitions, with recall at 100 from 0.989 to 0.974. A partition's own top 10 fell to 0.92 for client vectors | No |
| Inverted lists in one partition of 1M | 1.25 alone, 1.35 at batch 16, 1.61 at 64 | No |

Wrong guesses: I expected a rejected candidate to cost 3 ns, which would have made the transposition unnecessary. I also expected the bookkeeping of levels to explain the cost of 200 partitions.
It is the counts: 26,000 candidates and 9,300 scored rows, against 4,900 and 2,900 on 2 partitions. Each partition must decide eligibility alone, because a call can name any subset of them.

## What remains

- At 15M a query scans 38,000 to 60,000 of 234,000 blocks, and a group would scan nearly all. Tables built for each list from only its queries would take about 0.6 to 0.7 of the scan time (calculated).
- A batch of 32 on 15M has 6 ms of scanning for each of 28 threads. Before and after that, one query's filter set-up or scoring often takes 5 to 10 ms on one thread, so batches must overlap to fill the cores.
  On 28 Zen 3 cores, `benchmarks/full-reader` held only 2,444 searches/s within its p99, with 7.6 cores busy (one run, before the scalar sums).
- The reader's warm-up forms no group, so the first large batch compiles these kernels.
