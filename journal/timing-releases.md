# One command that times any release

## Problem

Each release since 0.3.0 was slower than the one before, and that was noticed only at its end. `benchmarks/compare --peer release` takes about an hour.
`benchmarks/rate-ladder` is quick, but each version brings its own replayer, and two gates are skipped. Nothing showed the batch sizes that readers run.

## Options

| Question | Tried first | Chosen |
|---|---|---|
| Client | The Java client. 0.3.0 refused 20% to 65% of the queries on under 2 busy cores, which looked like overload: it does not know `max_response_bytes` in a batch. A later client's `commit_deadline_ts` failed every write. | A small HTTP client in the benchmark, with one request a call or fixed 5 ms batches. |
| Reference | Built after the load. The cluster was loaded and the reference ready after 58 to 169 s. | Built during the load and the warm-up. The load ends after 47 to 86 s. |
| Answer checks | After each trial. The same check now takes 28 to 50 s for one collection of 1M documents, as long as a trial. | Once, for the best trial, and 16 answers of each other one. |
| Search | Not tried: bisection with 80 s trials from a cold start allows four of them. | A staircase of 14 trials of 5 s, which is also the warm-up, then trials of 40 s. |

Short trials alone would not do: their estimate was 0.91 to 1.72 times the goodput. A 40 s trial had at least 5 merges.
I expected a failed short trial to mean overload, but a cold 0.3.0 failed five in a row, down to 242 queries/s, and later held 1,532.
So the first six do not shrink the step.

## Baselines

AMD EPYC family 25 model 1 (no VBMI), 32 virtual CPUs, otherwise idle. Two rows ran side by side, each with 8 CPUs for the cluster and 8 for the replayer.
Seed 1. The versions alternated, but **each line is a single run**. "0.5.0+" is `58be4f99` plus the reader metrics: 0.5.0 with bug fixes, still verifying blocks in
each search. Host wait is the time for which the 32 CPUs waited for the host, in the whole run of two rows. No sampled answer was wrong.

| Row | Requests | Version | Goodput | Failed at | p99, ms | Core-µs: all | Vector | Keyword | Broker | Log | Indexer | Host wait, s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `whole-corpus` | plain | 0.3.0 | 1,532 | 1,568 | 148 | 3,795 | 2,174 | 661 | 619 | 222 | 119 | 13.1 |
| | | 0.5.0+ | 775 | 812 | 117 | 9,693 | 5,251 | 2,336 | 1,205 | 741 | 159 | 5.9 |
| | batches | 0.3.0 | 1,609 | 1,649 | 143 | 3,592 | 2,268 | 637 | 386 | 217 | 84 | 2.3 |
| | | 0.5.0+ | 677 | 709 | 92 | 9,626 | 5,222 | 2,378 | 985 | 866 | 175 | 4.1 |
| `real-text` | plain | 0.3.0 | 1,197 | 1,227 | 122 | 4,838 | 2,273 | 1,306 | 806 | 305 | 148 | 13.1 |
| | | 0.5.0+ | 613 | 628 | 101 | 12,122 | 5,501 | 3,925 | 1,456 | 976 | 264 | 5.9 |
| | batches | 0.3.0 | 1,183 | 1,211 | 122 | 4,706 | 2,351 | 1,373 | 507 | 320 | 155 | 2.3 |
| | | 0.5.0+ | 644 | 660 | 116 | 10,590 | 4,548 | 3,713 | 1,099 | 924 | 307 | 4.1 |
| `tenants` | plain | 0.3.0 | 3,562 | 4,233 | 42 | 1,380 | 322 | 355 | 468 | 122 | 114 | 4.3 |
| | | 0.5.0+ | 2,631 | 2,769 | 99 | 2,645 | 786 | 782 | 625 | 213 | 238 | 32.3 |
| `200-partitions` | plain | 0.3.0 | 253 | 260 | 143 | 19,996 | 10,081 | 5,682 | 1,618 | 1,575 | 1,041 | 4.3 |
| | | 0.5.0+ | 116 | 119 | 108 | 47,933 | 21,239 | 15,681 | 3,213 | 5,095 | 2,705 | 32.3 |

A run of two rows took 410 to 447 s. On `tenants`, 0.3.0 failed 4,233 only in write acknowledgments, so its goodput is known to within 19%.

| 0.5.0+ at its goodput, plain | Vector batch | Keyword batch | Fetch batch | Vector wait, ms | Vector round, ms | Keyword round, ms |
|---|--:|--:|--:|--:|--:|--:|
| `whole-corpus` | 2.9 | 1.4 | 2.9 | 2.8 | 31.7 | 9.5 |
| `real-text` | 2.1 | 1.0 | 2.3 | 1.8 | 23.1 | 12.5 |
| `tenants` | 1.1 | 1.1 | 1.1 | 2.2 | 8.4 | 8.9 |
| `200-partitions` | 1.1 | 1.0 | 1.2 | 1.9 | 26.8 | 18.3 |

Even with 7.5 of 8 cores busy, a vector batch has under 3 queries, because a call waits under 3 ms for a worker. The scan needs about 16 to be cheap.

### Quick runs

These came first, on the same kind of machine, with 0.5.0 and the metrics. They used the Java client, so three lines show its refused batches and are no cost figures.

| Row, rate | Requests | 0.3.0: core-µs; p50, p99 in ms | Host wait, s | 0.5.0 | Host wait, s |
|---|---|---|--:|---|--:|
| `whole-corpus`, 500 | Java client | 48% refused | 0.4 | 10,617; 19, 47 | 4.9 |
| `real-text`, 300 | Java client | 20% refused | 0.4 | 12,494; 11, 26 | 4.9 |
| `tenants`, 1,000 | Java client | 65% refused | 2.0 | 3,555; 9, 19 | 1.8 |
| `200-partitions`, 50 | Java client | 56,507; 24, 64 | 2.0 | 73,480; 25, 66 | 1.8 |
| `whole-corpus`, 500 | plain | 5,567; 35, 63 | 5.1 | 12,037; 17, 50 | 1.7 |
| `real-text`, 300 | plain | 7,568; 27, 49 | 5.1 | 13,206; 11, 24 | 1.7 |

After 60 s of warm-up, the JIT compilers still took 3% to 18% of the CPU time, so the output lists their part.

## One full reader

`benchmarks/partition` assembles a reader's parts in the client's process, is closed-loop and has no concurrent writes. A real cluster would have to
load 30M documents through its log. `benchmarks/full-reader` instead starts `ReaderServer` itself in a child process, on prebuilt segments, with a simulated
controller and log. It therefore follows any change to the reader's scheduler. It has no flushes and no manifest changes.

[After batching](#after-batching) has a run at 15M documents. With `--documents 1000000 --reader-cores 3 --duration 3s` on a busy Xeon (model 207), one run found 3,234 keyword searches a
second at 0.43 core-ms, and 1,219 vector searches at 1.6.

## Deleted

`bench rounds` ([its results](one-wide-round.md)) and `benchmarks/release-0.3.0` were last in commit `f9fa9029`.

## After verifying once

The same CPU type, plain HTTP, in the order run. The machine failed during the sixth run. No reported trial failed a gate.

| Run | Seed | Commit | Host wait, s | Wall, s | Row | Goodput | Failed at | p50 | p99 | Core-us all | Vector | Keyword | Broker | Log | Indexer | Recall 10; 100 |
|--:|--:|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 601 | 0.3.0 | 10.3 | 450 | whole-corpus | 1381 | 1415 | 64 | 129 | 4160 | 2356 | 717 | 713 | 282 | 92 | .995; .972 |
| | | | | | real-text | 1128 | 1156 | 58 | 121 | 5193 | 2445 | 1433 | 737 | 328 | 249 | 1.000; .974 |
| 2 | 601 | f9e530e7 | **283.5** | 489 | whole-corpus | 1247 | 1278 | 22 | 116 | 5241 | 2116 | 1485 | 997 | 485 | 157 | .988; .945 |
| | | | | | real-text | 793 | 829 | 13 | 43 | 6780 | 2317 | 2373 | 1208 | 660 | 223 | .998; .953 |
| 3 | 602 | 0.3.0 | **70.4** | 490 | whole-corpus | 1081 | 1131 | 56 | 115 | 4605 | 2418 | 774 | 751 | 341 | 321 | 1.000; .968 |
| | | | | | real-text | 748 | 820 | 46 | 87 | 5613 | 2445 | 1503 | 934 | 528 | 204 | 1.000; .971 |
| 4 | 602 | f9e530e7 | 0.7 | 426 | whole-corpus | 1859 | 1905 | 24 | 122 | 3866 | 1655 | 1078 | 707 | 299 | 127 | .993; .947 |
| | | | | | real-text | 1367 | 1401 | 21 | 133 | 5187 | 1751 | 1933 | 848 | 398 | 257 | .990; .950 |
| 5 | 603 | 0.3.0 | 0.7 | 450 | whole-corpus | 1808 | 1849 | 67 | 113 | 3355 | 1986 | 596 | 508 | 191 | 74 | .998; .968 |
| | | | | | real-text | 1526 | 1564 | 59 | 105 | 3983 | 1888 | 1128 | 624 | 239 | 104 | .998; .967 |

The pairs' ratios to 0.3.0 (0.90 and 0.70; 1.72 and 1.83) reflect the host, which disturbed runs 2 and 3. The steal time within the trials was at most 0.2% even
then. The undisturbed runs 4 and 5 give 1.03 and 0.90, on different seeds. Vector batches still average under 5 queries, and the keyword readers cost 1.7 to 1.8
times those of 0.3.0.

Against 0.5.0, with `--quick` at 500 and 300 queries a second, in the order run. No run had a refusal, a wrong answer or a failed gate.

| Run | Commit | Host wait, s | Row | p50 | p99 | Core-us all | Vector | Keyword | Broker | Log | Indexer | Steal % |
|--:|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.5.0 | 15.9 | whole-corpus | 16.2 | 66.5 | 12280 | 6313 | 2532 | 1911 | 1246 | 278 | 0.1 |
| | | | real-text | 11.8 | 31.0 | 14067 | 6071 | 3776 | 2194 | 1636 | 390 | 0.0 |
| 2 | 15603163 | 4.6 | whole-corpus | 8.8 | 23.6 | 7209 | 2437 | 1659 | 1835 | 1044 | 234 | 0.1 |
| | | | real-text | 8.1 | 19.5 | 10089 | 2853 | 2808 | 2278 | 1700 | 450 | 0.0 |
| 3 | 0.5.0 | 41.9 | whole-corpus | 14.6 | 49.8 | 11293 | 5835 | 2363 | 1767 | 1072 | 255 | 0.0 |
| | | | real-text | 12.5 | 30.2 | 14759 | 6411 | 3926 | 2289 | 1732 | 401 | 0.0 |
| 4 | 15603163 | 3.6 | whole-corpus | 8.1 | 19.1 | 6993 | 2393 | 1609 | 1762 | 997 | 232 | 0.0 |
| | | | real-text | 7.5 | 19.3 | 9408 | 2651 | 2699 | 2170 | 1537 | 351 | 0.0 |
| 5 | 0.5.0 | 80.1 | whole-corpus | 15.3 | 46.9 | 11603 | 6057 | 2411 | 1801 | 1130 | 204 | 0.0 |
| | | | real-text | 11.8 | 31.7 | 13793 | 6044 | 3666 | 2151 | 1630 | 302 | 0.0 |
| 6 | 15603163 | **355.7** | whole-corpus | 12.0 | 38.5 | 8400 | 2764 | 1919 | 2115 | 1289 | 312 | 16.4 |
| | | | real-text | 9.7 | 23.5 | 11320 | 3143 | 3104 | 2621 | 1984 | 467 | 1.2 |

CPU a query over 0.5.0's, by pair: whole-corpus 0.59, 0.62, 0.72 (medians 11,603 to 7,209); real-text 0.72, 0.64, 0.82 (14,067 to 10,089). The gain is in the readers.

## After batching

The same CPU type, plain HTTP, 1M documents, in the order run. **Each line is a single run.** The host's load changes within minutes, so from run 3 on both
versions ran the same row at the same time, on 16 CPUs each. `--time-limit` was 420 s in runs 1 and 2 and then 390 s, which left some searches unresolved.
Every reported trial passed all gates, and no sampled answer was wrong.

| Run | Seed | Host wait, s | Row | Commit | Goodput | Failed at | Best 5 s trial | p50; p99 | Core-µs: all | Vector | Keyword | Broker | Log | Indexer | Vector batch | Recall 10; 100 |
|--:|--:|--:|---|---|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 1 | **1,098** | whole-corpus | 0b68c1d8 | 913 | 1005 | 1020 | 34; 73 | 4602 | 1705 | 1146 | 1079 | 542 | 129 | 17.7 | .995; .943 |
| | | | real-text | 0b68c1d8 | 871 | none | 1043 | 36; 91 | 5753 | 1771 | 1989 | 1141 | 619 | 234 | 17.4 | .994; .951 |
| 2 | 1 | **362** | tenants | 0b68c1d8 | 2657 | 2923 | 3909 | 24; 80 | 2302 | 527 | 656 | 637 | 238 | 245 | 1.1 | 1.000; .993 |
| | | | 200-partitions | 0b68c1d8 | 157 | 194 | 353 | 28; 104 | 28847 | 10404 | 8588 | 3089 | 3863 | 2903 | 2.2 | .997; .992 |
| 3 | 611 | **582** | tenants | 0.3.0 | 1246 | 1870 | 4688 | 11; 36 | 2244 | 414 | 521 | 841 | 295 | 172 | | 1.000; .992 |
| | | | | 8da45476 | 1361 | 2042 | 4325 | 6; 39 | 2752 | 555 | 725 | 771 | 345 | 356 | 1.0 | .998; .977 |
| 4 | 611 | **62** | 200-partitions | 0.3.0 | 180 | 214 | 295 | 50; 138 | 24015 | 11524 | 6524 | 2088 | 2417 | 1464 | | 1.000; 1.000 |
| | | | | 8da45476 | 366 | 375 | 532 | 23; 88 | 14580 | 5691 | 5064 | 1428 | 1292 | 1105 | 3.8 | 1.000; .992 |
| 5 | 612 | 27 | whole-corpus | 0.3.0 | 1344 | 1408 | 1429 | 64; 148 | 4353 | 2397 | 766 | 689 | 264 | 238 | | .998; .968 |
| | | | | acac4e90 | 1922 | 2326 | 2599 | 36; 79 | 3049 | 1236 | 883 | 503 | 248 | 179 | 32.1 | .995; .932 |
| 6 | 612 | 13 | real-text | 0.3.0 | 1248 | 1279 | 1355 | 61; 136 | 5086 | 2316 | 1400 | 803 | 337 | 231 | | .998; .973 |
| | | | | acac4e90 | 948 | 1389 | 1878 | 21; 46 | 5244 | 1769 | 1770 | 799 | 499 | 407 | 6.9 | .988; .954 |

In run 3 both versions failed their first four full trials at about the same times, so the host probably set both results.

In runs 5 and 6, all five failed full trials of `acac4e90` failed both `query_latency` and `steady_state`, down to 74% of its best short trial. The cause is
not known. A backlog of flushes and merges from the overloaded short trials would fit; a full trial on a cluster that was never overloaded would test that.

Commit `1d1e8f31`, before the later changes to vector scans and their scheduling, in single runs with under 9 s of host wait:

| Command | Result |
|---|---|
| `full-reader --start-rate 4000 --duration 8s --warm-up 20s`: two partitions of 15M, 28 cores, 511 s | Keyword: 34,172 searches/s at 0.77 core-ms. Vector: 2,444 at 3.12, with only 7.6 busy cores; p50 was 33 to 37 ms at every rate from 1,778 to 4,000. |
| `partition --recall-queries 0 --class-queries 0`: 15M, both lanes side by side | Keyword: 0.785 core-ms (0.769 to 0.830). Vector: 2.355 (2.134 to 2.460). Recall was not measured. |
| `goodput whole-corpus --quick --documents 100000 --rate 1000 --warm-up 25s --duration 5s --idle-duration 20s`, beside 0.5.0 | Idle: 0.285 cores against 0.707. Under load: 3,260 core-µs against 4,680, p50 25.5 ms against 10.1, p99 44 against 57. |

### Before and after, at equal rates

`--quick --documents 250000 --seed 613 --warm-up 35s --duration 15s`, at 1,200 (`whole-corpus`) and 900 (`real-text`) queries a second, in the order run.
No sampled answer was wrong.

| Commit | Host wait, s | Row | p50; p99 | Core-µs: all | Vector | Keyword | Broker | Log | Indexer | Failed gates |
|---|--:|---|---|--:|--:|--:|--:|--:|--:|---|
| 35af7629 | **237** | whole-corpus | 12.1; 305 | 4306 | 1084 | 1147 | 1386 | 496 | 194 | Query and write latency |
| | | real-text | 11.4; 271 | 5532 | 1197 | 1799 | 1530 | 669 | 338 | Query and write latency |
| b2b85f2f | 25 | whole-corpus | 11.6; 40 | 3227 | 1002 | 848 | 877 | 409 | 91 | |
| | | real-text | 11.8; 28 | 4212 | 1070 | 1344 | 1073 | 555 | 170 | |
| 35af7629 | 13 | whole-corpus | 9.2; 147 | 3834 | 1003 | 1039 | 1213 | 443 | 136 | Write latency |
| | | real-text | 9.1; 24 | 5080 | 1107 | 1705 | 1408 | 587 | 273 | |
| b2b85f2f | 10 | whole-corpus | 10.4; 29 | 3097 | 966 | 831 | 834 | 375 | 92 | |
| | | real-text | 10.6; 29 | 4090 | 1055 | 1322 | 1006 | 499 | 208 | |
| 35af7629 | 6 | whole-corpus | 9.5; 111 | 3888 | 1020 | 1062 | 1213 | 456 | 137 | Write latency |
| | | real-text | 9.4; 45 | 5155 | 1161 | 1678 | 1472 | 601 | 243 | |
| b2b85f2f | 7 | whole-corpus | 9.9; 24 | 2982 | 914 | 786 | 807 | 382 | 93 | |
| | | real-text | 10.1; 28 | 3979 | 1008 | 1293 | 983 | 494 | 201 | |

The median CPU time a query fell to 0.80 of the earlier commit's on both rows, and the median p50 rose by about 1 ms. The corpus is a quarter of the
standard one, and the trials are too short for a steady state: on `whole-corpus` each earlier trial had one merge, and each later one none.

## Before release 0.6.0

A virtual machine of its own with the same CPU type, plain HTTP, 1M documents. No sampled answer of a finished run was wrong.
All commits precede `e15f6a42`, which returned to the fixed read limit.

### Against 0.3.0

The versions alternated, with both rows side by side. `--time-limit` was 380 s, and 410 s for `real-text` on `371b92c8`, whose trials start later.
That allowed one to four full trials, so **most goodputs are known only to within 10% to 21%, and three are lower bounds.**

| Seed | Commit | Host wait, s | Row | Goodput | Failed at | p50; p99 | Core-µs: all | Vector | Keyword | Broker | Log | Indexer | Recall 10; 100 |
|--:|---|--:|---|--:|--:|---|--:|--:|--:|--:|--:|--:|---|
| 711 | 0.3.0 | 7 | whole-corpus | 1252 | 1371 | 61; 124 | 4316 | 2486 | 711 | 723 | 309 | 86 | 1.000; .969 |
| | | | real-text | 1140 | none | 58; 122 | 5169 | 2418 | 1427 | 811 | 350 | 163 | .995; .976 |
| | 371b92c8 | 6 | whole-corpus | 1814 | 2196 | 34; 71 | 3120 | 1321 | 857 | 520 | 263 | 160 | .991; .940 |
| | | | real-text | 1850 | none | 45; 149 | 3744 | 1167 | 1517 | 523 | 274 | 263 | .991; .955 |
| 712 | 0.3.0 | 2 | whole-corpus | 1602 | 1770 | 68; 139 | 3779 | 2243 | 641 | 615 | 217 | 64 | .997; .967 |
| | | | real-text | 1336 | 1403 | 61; 119 | 4603 | 2190 | 1271 | 702 | 288 | 153 | 1.000; .972 |
| | 371b92c8 | 4 | whole-corpus | 2197 | 2417 | 43; 91 | 2820 | 1182 | 832 | 472 | 232 | 101 | .991; .948 |
| | | | real-text | 1570 | 1728 | 33; 92 | 3788 | 1183 | 1486 | 557 | 293 | 268 | .998; .950 |
| 713 | 0.3.0 | **91** | whole-corpus | 1240 | 1364 | 62; 118 | 4468 | 2493 | 766 | 745 | 316 | 148 | .998; .965 |
| | | | real-text | 879 | 967 | 50; 96 | 5475 | 2507 | 1468 | 903 | 445 | 153 | .997; .979 |
| | 371b92c8 | **37** | whole-corpus | 2184 | 2403 | 50; 140 | 3054 | 1247 | 895 | 501 | 249 | 163 | .995; .945 |
| | | | real-text | 1542 | none | 40; 125 | 4251 | 1331 | 1693 | 621 | 338 | 268 | .987; .954 |

The pairs' ratios are 1.45, 1.37 and 1.76 on `whole-corpus`, and 1.62, 1.18 and 1.75 on `real-text`. **Both rows miss the required 2.** The host disturbed the third pair,
0.3.0 more than `371b92c8`. Part of the gain may come from the lower recall.

### Single pairs

Both versions ran at the same time, on 16 CPUs each.

| Row | Seed | Host wait, s | Commit | Goodput | Failed at | Core-µs: all | Vector | Keyword | Broker | Log | Indexer | Recall 10; 100 |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| whole-corpus | 701 | 24 | 0.5.0 | 785 | 804 | 9261 | 4928 | 2238 | 1199 | 679 | 217 | .993; .945 |
| | | | 37c746d3 | 2222 | 2455 | 2973 | 1246 | 906 | 479 | 241 | 101 | .991; .940 |
| 200-partitions | 702 | 3 | 0.3.0 | 187 | 227 | 26765 | 12749 | 7587 | 2171 | 2496 | 1762 | 1.000; 1.000 |
| | | | 1225fbfc | 565 | 579 | 11106 | 4148 | 4325 | 1127 | 835 | 671 | .996; .975 |

The ratio on 200 partitions is 3.0, or 2.2 against the 253 of the [baselines](#baselines). A pair on `tenants` (host wait 5 s) was stopped after 440 s **without a result**:
0.3.0 had failed full trials at 5,216, 4,741 and 3,918 queries/s, and `1225fbfc` its only one, at 5,110.

With `--quick --seed 703 --warm-up 45s --duration 25s`:

| Row, rate | Host wait, s | Commit | p50; p99 | Core-µs: all | Vector | Keyword | Broker | Log | Indexer |
|---|--:|---|---|--:|--:|--:|--:|--:|--:|
| whole-corpus, 1,800 | 23 | 37c746d3 | 35; 73 | 3230 | 1275 | 922 | 609 | 295 | 130 |
| | | 76db9df9 | 34; 127 | 3196 | 1279 | 884 | 620 | 304 | 110 |
| real-text, 1,100 | 9 | 37c746d3 | 29; 61 | 5060 | 1617 | 1869 | 879 | 485 | 211 |
| | | 76db9df9 | 20; 48 | 4420 | 1605 | 1469 | 757 | 404 | 185 |

`whole-corpus` did not change. On `real-text`, the warm-up of `76db9df9` ended 47 s later, so its trial ran after the other's; that may explain a part of its 13%.
