# Vector codes for every CPU

## Problem

Release 0.3.0 had 16 codes of 7 bits a row. A lookup is one instruction with AVX-512 VBMI, and the kernel was 12 times slower with AVX2 and 20 times with 128-bit vectors
or with AVX-512 without VBMI, where it chose the emulated permute by vector width. Levels must be identical on every CPU, so there can be only one format.
The aim was a whole lane at most 4 times slower with AVX2 than at full width, and 6 times with 128 bits.

All times are from Zen 5 virtual machines, where narrower CPUs are `-XX:UseAVX=2` and `-XX:MaxVectorSize=16`. **No Intel or ARM machine was measured**, and the choice of
256-bit permutes on AVX-512 without VBMI has not run on such a CPU. The hosts' speed drifts by 2x within minutes, so variants took turns in one JVM.

## Options

| Codes | Explained variance | Kernel, ns for 512 cached rows: VBMI; AVX2; 128 bits | Decision |
|---|---|---|---|
| 16 x 7 bits (0.3.0) | 0.87 | 37; not timed again | Too slow without VBMI |
| 32 x 4 bits | 0.89 (calculated) | 104; 360; 431 | Rejected |
| 64 x 2 bits, bit-sliced | 0.80 | 47; 98; 195 | Built as commit `7b5ddd0b`, then rejected |
| **16 x 6 bits** | 0.82 | **38; 229; 439** | Chosen |

**4-bit codes** are the usual answer, but the Vector API has no shuffle within 128-bit lanes. A 256-bit `selectFrom` is a 32-entry lookup of several instructions, so twice the
lookups cost twice the time. It follows that 32 axes and a sign cost little more than 16 entries, which gives the 6-bit codes.

**Bit-sliced codes** were my first choice. Each bit of a 2-bit scalar code is a plane of 512 rows. A query rounds its weights to powers of two, keeps 88 of the 128 planes, and adds them
with carry-save adders, which need no permute. I calculated 16 ns for 512 rows and built the whole lane before I trusted the microbenchmark's 47.

- The loop has 72 instructions for 8 planes, of which 23 are logic. Straight-line code spilled, and took 95 ns. Two stripes at once with another carry formula took 0.73 of the time with AVX-512, and 1.39 with AVX2.
- A vector covers 512 rows, which is too coarse for lists: 4,096 lists scanned about 30% of a 15M partition.
- A query reads a block's planes out of order, so a lone query waits for memory.

| Whole search, time against 0.3.0's lane | Bit-sliced | 6-bit codes, in the same state of tuning |
|---|---|---|
| 15M rows of 200 partitions, batch 128, 4,096 lists | 0.71 | 0.58 |
| 500,000 rows of 200 partitions, batch 128 | 1.14 | 0.94 |
| 1M rows on 2 partitions, batch 16; batch 1 | 1.53; 1.90 | 1.24; 1.08 |
| The same with AVX2, batch 16 | 0.46 | 0.55 |

Bit slicing remains the better design for a fleet without VBMI. I calculated but did not build residual codes (the list's level takes a 17th lookup, and two more plain codes gain as much),
18 or 20 codes (10 to 15% less at 1M rows, for up to 12% more at 15M and 88 to 90 bytes a row), and a second stage in each byte's two spare bits (8%).

## Result

Thread CPU in ms a query, for the generated mix of queries and filters, with segments and a delta, on seed 7 (tuned on seed 1). The old lane is that of
[many-partitions.md](many-partitions.md), which is 0.3.0's except for the last row. The new build also has the new filter index. Another benchmark used the machine's other cores.

| Old; new | VBMI | AVX2 | 128 bits |
|---|---|---|---|
| 1M rows on 2 partitions, batch 16 | 0.35; **0.41**, and 0.43; 0.54 in a second run | 1.53; 0.84 | 1.98; 1.34 |
| The same, batch 1 | 0.81; 0.83, and 0.84; 0.96 | 3.62; 1.57 | 4.38; 1.92 |
| 500,000 rows of 200 partitions, batch 64; 128 | 0.124; 0.112 | 0.64; 0.31 | 1.17; 0.70 |
| 1M rows on 200 partitions, batch 14 | 1.51; **2.13** | 2.54; 2.43 | 3.10; 3.15 |

Against full width, AVX2 takes 1.1 to 2.7 times as long, and 128-bit vectors 1.5 to **6.2**, which misses the aim in the third row.

**With VBMI, small partitions are no faster than before, and some are slower.** Their scan is the same 16 lookups, and coarser codes send 2,400 to 2,700 rows to exact scoring instead of 1,900,
even at a recall of 0.95 instead of 0.97 at rank 100. I accepted 0.06 to 0.11 ms more there for 0.7 ms less with AVX2. [vector-rule.md](vector-rule.md) has the 15M partition.

| Tried for the kernel and its driver | Time | Kept |
|---|---|---|
| Windows of 32 blocks, not 64 or 256, so that the codes stay in the level 1 cache | 0.88 at 1M rows; 1.00 to 1.05 at 15M | Yes |
| Listing the queries that need a window; reporting candidates in bulk | 0.94 at 15M and at 500,000 rows | Yes |
| Selecting candidates by level with a vector comparison | 0.96 at 1M rows | Yes |
| Windows of 16 blocks | 1.04 at 1M rows; 1.13 at 15M | No |
| Reversing the source order of the loads, which the compiler emits with descending addresses | 1.01 | No |
| Loading a window first; loading the next one between queries | 0.98 to 1.08; 1.15 to 1.24 | No |

## Client vectors

They use the same codes and kernel, for each 64 components, so the sign codes and their kernel are gone. A row of 384 components has 96 bytes of codes instead of 52, and no
longer 80 bytes of empty embedding. On 323,000 all-MiniLM-L6-v2 vectors a query takes 0.72 of its former time at batch 16 and 0.64 alone, with a recall of at least 0.999 at 100 instead of 0.991.
Chunks of unequal length lowered every estimate by 1%, which at 1,536 components and a score of 0.85 turned a miss rate of 7% into 37%. `QuantizationTest` found that.
