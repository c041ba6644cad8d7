# A word that every document has lost a query's best hits

**Found by** the independent tester of search. `ticket 4711` lost ranks 2 to 501 once its rows were in a segment.

**Cause.** `DecodeKernels.weighPostings` rounds by adding 2^23, which works only for values that are not negative. A tiny idf made
the value about -0.5, so the summand became -1 and cancelled the 1 of the term's bitmap. A sum of 0 means "no match".

**Fix.** The kernel clamps the rounded summand, so that a matching row's sum is at least 1. The report proposed a clamp at 0. That is
not enough: without a bitmap, a weight below about 3e-8 vanishes in `0.5 + weight`, which rounds to even, to 0. A collection of billions of
documents can reach such a weight with a long query.

**Tests.** `DecodeKernelsTest` compares the kernel with `GainWeights.weighPosting` at weights from 1e-12 to 100. `ExtremeWeightTest`
compares whole searches with the naive scorer on corpora with such words. Without the fix, the first and three of the second's six seeds
failed. With it, 30 seeds pass. The earlier corpora drew words from one skewed distribution, which puts no word in every document.

**Cost.** One integer maximum for each vector of postings; not timed by itself. No stored data was wrong.

**Later.** The kernel now adds `weight * (gain - 1)`, which is never negative, to the summand of one occurrence, so it needs no clamp.
`DecodeKernelsTest` compares it with the exact gain in float64.
