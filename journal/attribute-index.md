# Filters whose cost follows the candidates

In release 0.3.0, a filter always became a bitmap of the segment, and each block of 32,768 rows had its own dictionary. The cache hid
that for the benchmark's filters. A user's permissions rarely repeat: 200 groups on 12M rows needed 73,000 lookups and 24 to 40 ms.
The first suspect, the bitmap of 1.5 MB, was only about 0.07 ms of that. The index took 60 bytes a row, and every merge parsed and hashed each row again.

## Options

| Option | Result |
|---|---|
| Keep the blocks, and evaluate only those that a lane visits | Not built: both lanes have their own row order, so their candidates are in every block. |
| One index for each collection | Not built: a segment can have thousands of collections, each of which would repeat the dictionaries and headers. |
| Postings in each lane's order | Not built: it would save one cache miss a match, but store the postings three times. |
| **For each field of a segment: one sorted dictionary, a column of ordinals, and postings** | Chosen. The column tests candidates, the postings list matches, and a merge maps ordinals. |

A lane that needs `k` matches at selectivity `s` either tests `k / s` candidates or lists `s N` matches. `LaneFilter` takes the lower estimate.
It also counts the tests of all queries with one filter, and lists and caches the matches once those have cost as much. That one rule
covers wrong estimates and repeated filters. Sparse matches keep only their nonzero words.

## The index alone

`AttributeIndexBenchmark 12000000`, in the index module's tests: thread CPU time on a 4-core AMD EPYC virtual machine, medians of three
alternating runs. Runs of one version differed by up to 2x. "Old" is the block index behind the same interface; its sorts and facets were made to use
the index, although it read the stored attributes of fewer than one row in 512, so such sets are not compared. "Lane" is the time to
find 200 matches among random positions, or to list all. No filter repeats.

| Filter | Matches | Lane, µs: old | New | Whole bitmap, µs: old | New |
|---|--:|--:|--:|--:|--:|
| 5 of 100,000 groups, on an array | 0.01% | 1,192 | 26 | 857 | 76 |
| 50 of them | 0.1% | 8,035 | 216 | 8,026 | 138 |
| 200 of them | 0.4% | 28,445 | 986 | 23,964 | 303 |
| 5 of 400 groups | 1.25% | 1,363 | 1,056 | 1,104 | 296 |
| 40 of them | 10% | 10,656 | 174 | 10,674 | 2,003 |
| 200 of them | 50% | 41,773 | 131 | 39,865 | 11,108 |
| Range of random times | 0.01% | 1,261 | 24 | 927 | 79 |
| The same | 1% | 1,692 | 640 | 1,490 | 351 |
| The same | 50% | 3,116 | 21 | 3,092 | 1,274 |
| Range of times that grow with the id | 0.9% | 532 | **762** | 193 | **290** |
| The same | 13.5% | 270 | 61 | 264 | **734** |
| Three statuses | 40% | 6,596 | 21 | 7,959 | 367 |
| 40 groups, status and time | 1.2% | 19,328 | 982 | 19,022 | 3,986 |

| Rows | Sort by time, µs | Facet of 6 strings, ms | Of 1,000 integers | Of arrays of 200 strings |
|---|---|---|---|---|
| 1.25%, random: old; new | 5,856; 29 | 7.2; 2.7 | 32.8; 2.6 | 28.6; 11.4 |
| 13.5%, adjacent | 59,630; 527 | 2.9; 0.17 | 6.8; 3.4 | 4.0; **10.6** |
| 40%, random | 552; 4 | 10.5; 1.1 | 34.4; 10.1 | 29.2; **41.7** |

**The bold cases are slower than before.** An old block kept the bitmap of its last range, and counted 2-byte postings against 4 KB of bits.

| A row with the tickets' six attributes, at 500,000 rows | Old | New |
|---|---|---|
| Bytes | 60.3 | 33.6 |
| Bytes with an array of groups and a second time, at 12M rows | 159.5 | 66.6 |
| Merge, ns, three runs | 637, 875, 1,114 | 471, 208, 215 |
| Flush, ns | The same as a merge | 1,238, 670, 701: no clear gain |

A field costs about 115 bytes and 4 µs in each flush or merge, whatever its rows. Documents that each have their own field names pay that for every value.

## Each change by itself

These are single runs, mostly on the same machine, so only ratios well above 2 mean much.

| Change | Before | After |
|---|---|---|
| Candidate tests as short loops (slots, loads, comparisons) instead of one fused loop, at 15M rows: an integer; an array | 175; 200 ns | 22; 60 ns |
| The same at 500,000 rows, where most loads hit a cache | 5; 40 ns | 6; 57 ns |
| Dictionary lookups in stages: 200 values, with compiling the filter | 174 µs | 106 µs |
| A range's edges from postings, instead of testing the rows that the one-byte sketch leaves undecided | 3.2 to 5.4 ms | 1.0 to 1.8 ms |
| Dense matches converted to positions in row order, not in postings order: a range of 50% | 99 ms | 27 ms |
| Facets from the bitmaps of frequent values: status, on 40% | 33 ms at 15M | 1.2 ms at 12M |
| Heads inverted from their terms, with integers sorted and not hashed: eight attributes | 4.2 µs a row | 1.7 µs |

What failed:

- **The fused test loop.** It had no branch on the loaded value, so I expected its misses to overlap. It took about one memory latency a candidate. I did not find out why.
- **Array facets from a loop over each row's values** took 150 to 190 ms on 40% of 15M rows. From postings they took 62 to 96 ms at 12M rows, and 109 ms in windows
  that fit the level 2 cache, where each value needs two binary searches a window. Copying short arrays as whole words took 42 ms.

## Roofline

A test of a scalar needs two cache misses, for the position's row and the ordinal; an array needs three, and a listed match one. An overlapped miss took about 20 ns
on this machine, and the ordinal tests (20 and 60 ns) and listed matches (16 ns) are within 1.5 times that count. What remains is the number of misses:
the two plans cross near 1% of the rows, at about 1 ms for 200 matches. Only postings in the lane's order would lower that.

## Through both lanes

`benchmarks/filters`, seed 1, core-ms a query on an 8-core AMD EPYC virtual machine with AVX-512 VBMI, as "release 0.3.0; commit 9b0e2eac".
That commit also has the first versions of both new lanes, so the ratios are not the filters' alone. Recall was not measured.
At 500,000 rows, the figures are medians of three alternating runs with both lanes at once, and single runs differed by up to 6x.
**At 15M rows there was only one run of each version.**

| Filter | Keyword, 500,000 | Vector, 500,000 | Keyword, 15M | Vector, 15M |
|---|---|---|---|---|
| None | 0.22; 0.14 | 0.35; 0.20 | 1.3; 0.9 | 2.1; 2.0 |
| 5 groups, 0.01% | 0.55; 0.20 | 0.45; 0.20 | 3.6; 1.2 | 2.3; 2.1 |
| 50 groups, 0.1% | 1.11; 0.31 | 1.04; 0.31 | 12.7; 2.3 | 11.2; 3.1 |
| 200 groups, 0.4% | 3.07; 0.76 | 2.79; 0.66 | 42.5; 3.5 | 42.5; 6.1 |
| 5 groups, 1.25% | 0.53; 0.23 | 0.53; 0.22 | 3.3; 2.3 | 8.4; 5.1 |
| 40 groups, 10% | 1.04; 0.27 | 1.06; 0.37 | 13.3; 1.7 | 15.2; 3.4 |
| 200 groups, 50% | 3.11; 0.41 | 3.15; 0.53 | 47.1; 1.5 | 42.1; 3.2 |
| Time range, 0.01% | 0.70; 0.10 | 0.59; 0.14 | 3.0; 1.2 | 2.2; 2.1 |
| Time range, 1% | 0.78; 0.22 | 0.76; 0.18 | 3.1; 2.3 | 6.8; 4.8 |
| Time range, 50% | 0.27; 0.16 | 0.31; 0.25 | 6.3; 1.1 | 6.7; 2.5 |
| Groups, status and time, 1.2% | 0.74; 0.39 | 1.13; 0.49 | 25.2; 2.7 | 25.1; 4.8 |

Filters from 0.4% to 1.25% still cost 2.4 to 3.9 times an unfiltered query at 15M rows. In a profile at 500,000 rows on a busy machine, looking up
the filter's values in every source took 11 to 14% of a reader's time, and compiling the filter 5%. There is no profile at 15M rows.
