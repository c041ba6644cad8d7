# Vector lane

## Problem

Hashed embeddings are nearly isotropic, so graph indexes fail on them: in early experiments HNSW needed 31 ms for recall
0.97 at 1M rows. The lane must reach recall 0.95 at 10 and 0.90 at 100, and replicas with different segment layouts must
return identical pages. The targets are 0.5 core-ms for k = 100 over 1M documents (1 ms unbatched), and 1.0 core-ms for
k = 10 on a 15M-row partition. **All three are missed so far: 0.9, 3.2 and 4.3 core-ms**, on a busy machine.

## Design

- Each row has its 64-byte vector and 16 product quantization (PQ) codes of 6 bits, in row order. Heads and segments share
  the layout, filters are ANDed into the scan, and merges copy bytes. Encoding takes 1.0-1.3 µs a row.
- Two rounds of sign flips and a Hadamard transform make any input close to Gaussian, so one fixed codebook serves all data.
  It is 150 rounds of k-means on 4 components of uniformly random unit vectors; its mean squared error is 0.180.
- A row is *eligible* if its score is at most 0.25, or its PQ estimate is at least `0.82 * min(score, 0.7) - 0.09`. The slope
  is the expected estimate for a given score, and the margin is about two standard deviations. A search returns the exact
  top k of the eligible rows.
- A partition is searched exactly if its live count times the partition count is at most 50,000, or if it has fewer than
  `max(64, 2000 / partition count)` eligible matches. The second rule fills the page under a selective filter, even one that
  matches only duplicates of an ineligible document. It costs about 2,600 scored rows a query.
- The scan uses a prediction of the final k-th score from the rows seen so far. Stripes where the prediction was too high are
  searched again for the skipped score range, so it affects only cost.

An ineligible row is absent from every page: it cannot appear later without breaking the order. That is about 3% of the rows
that score above 0.25, and none of the others. `exact` reaches every document.

## Measurements

`VectorLaneBenchmark` (test sources), thread CPU, median of 5 runs of 384 queries, real partitions with 10% of the documents
rewritten. AMD Zen 5 virtual machine, 32 cores, **load average 24 to 45**; repeated runs differ by 25% or more. One core read
8-10 GB/s from memory at about that time, against 24 GB/s in the early experiments. Recall compares ids, so ties can count as misses.

| Synthetic tickets, 1M documents, 8 partitions of 6 sources, k = 100 | core-ms | Recall at 10; 100 |
|---|---|---|
| Batch 1; 4; 16; 32; 64 | 3.15; 1.45; 0.90; 0.94; 0.83 | 0.969; 0.968 |
| One-word queries, batch 16 | 1.23 | 0.975; 0.973 |
| Paragraph queries | 0.95 | 0.972; 0.970 |
| Filter 50% | 1.23 | 0.962; 0.969 |
| Filter 10% | 0.97 | 0.966; 0.970 |
| Filter 2% | 0.73 | 0.971; 0.969 |
| Filter 0.5% | 0.86 | 0.975; 0.974 |
| Filter 0.1% | 0.77 | 1; 1 |
| `-XX:UseAVX=2`; `-XX:MaxVectorSize=16` | 2.0; 3.5-4.0 | 0.969; 0.968 |
| Exact, batch 64 | 10-13 | 1; 1 |

| Other cases | core-ms | Recall at 10; 100 |
|---|---|---|
| 15M documents, 7 sources, k = 10, batch 64 | 4.3 | 0.967 |
| The same, filter 10% | 3.7 | 0.971 |
| Real text, 228,000 rows, 18 cases, batch 16 | 0.37-0.71 | 0.965-0.988; 0.967-0.980 |

The real rows are the documents of banking77, GitBugs (Hadoop), MedQuAD and XQuAD plus their sentences. The cases are each
set's queries, single words and paragraphs, each with no filter, 10% and 2%.

In a new JVM, queries number 1, 2, 11 and 1,001 on 30,000 fake rows took 293, 8.6, 2.4 and 0.39 ms.

## Roofline

For 1M documents (1.1M rows with retained versions) and batch 16. Shares come from a profile of a 0.87 ms run.

| Stage | Bound | Measured |
|---|---|---|
| Scan arithmetic | 17,200 blocks at 7.3 ns (the same loop in C) = 0.13 ms | 0.28 ms with the next row |
| Scan memory | 17.6 MB / 16 queries / 9 GB/s = 0.12 ms; 2.0 ms unbatched | |
| Loading about 13,000 candidates | 64 bytes each at 9 GB/s = 0.09 ms | 0.19 ms |
| Scoring them | about 4 ns each = 0.05 ms | 0.15 ms with mask expansion |
| Visibility, eligibility, heap, reading 100 ids | | about 0.15 ms |

The Java scan takes about 12 ns a block at batch 32: `selectFrom` masks its indexes, which makes 48 vector operations of C's 32.
At 15M the scan's bound is 258,000 blocks at 7.3 ns = 1.9 ms, so **a flat scan cannot reach 1.0 ms there**.

## Options

| Option | Result | Decision |
|---|---|---|
| Seeded IVF with 4,096 lists + PQ | Early experiments: at 1M and k = 100, 0.98 ms in batches of 64; encoding 5.7 µs; 236 bytes a row at 100,000 rows. At 15M, 1.5-1.8 ms against 2.4-2.9 flat | Not built: it does not suit small segments. It is the next step for very large partitions |
| Sign codes with popcount | Early experiments: 0.99 ms against 0.51 for flat PQ, at 1M and k = 10 | Not built |
| 21 codes of 3 components | Scored rows 12,400 to 6,900, but 1.22-1.26 ms against 1.04-1.16, and 1.83 against 1.05 at batch 4. Recall 0.955, with one component left uncoded | Rejected: memory traffic dominates |
| A helper method that returns a vector in the scan | Not inlined, so it allocated: 2.1 ms a query against 1.0 | Loads are written out |
| Scan over `byte[]`, or raw addresses | 12.3 and 12.6 ns a block, against 12.0-13.8 with bounds-checked segments | Segments kept |
| Two queries a pass | 24-26 ns a block for both | No gain |
| Codes in registers, tables streamed | 17.5 ns against 14.2 at batch 32; one variant was faster in one run only | No reliable gain |
| Several memory streams; software prefetch (in C) | 130-210 and 91-134 ns/KB, against 107-142 sequential | Bandwidth-bound; Java has no prefetch |
| Huge pages for native memory | 0.82-0.92 ms against 0.98-1.11, in separate runs | Within noise; segments are mapped files |
| One reduction for dot product and norm, no square root | 3.8-5.8 ns a row against 7.8-9.4; exact search 12 ms against 16-18 | Kept |
| Prediction allowance of 1 standard deviation, not 2 | Scored rows 13,200 to about 12,600; blocks searched again 20 to 580 | Kept 2 |
| Predicate `0.78 * score - 0.066`; `0.80 * score - 0.078` | Recall at 10 fell to 0.952; 0.955 under selective filters | Margin widened at low scores |

Recall at 100 is 0.968 where 0.90 is required. A smaller margin below the expected tenth score would spend that surplus on fewer
candidates. It was not tried: it needs the score distribution of the corpus, and a wrong assumption fails recall at 10.
