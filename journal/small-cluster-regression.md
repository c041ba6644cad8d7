# The new lanes and read queue are slower at 1M documents

## Problem

The [keyword layout](length-order.md), the [vector rule](vector-rule.md), compression and the [read queue](read-queue.md) were built at the same time, and each was
measured by itself. Together they had to raise goodput at 1M documents 1.5 times. They lowered it.

## Measurement

Release 0.3.0 and `70e66af6` ran side by side on 8 pinned cores each of one 32-core Zen 5 machine, with `bench scale`, seed 7, two partitions and the `standard`
analyzer. It is one ladder of 22 s trials, and builds ran on the machine during parts of it, so it shows a direction and no ratio.

| Queries/s | 0.3.0: p50 / p99 (ms) | New: p50 / p99 (ms) |
|--:|---|---|
| 800, cold | 18% refused | 14 / 92, after a restart and its warm-up |
| 1,600 | 31 / 72 | 21 / 78 |
| 2,000 | 32 / 62 | 24 / 91 |
| 2,400 | 36 / 110 | 8% refused |
| 2,800 | 34 / 102 | 4% refused |
| 3,200 | 41 / 177 | 17% refused |
| 3,600 | 28% refused | 12% refused |

| Cores at 2,000 queries/s | 0.3.0 | New |
|---|--:|--:|
| Keyword search threads | 0.80 | 1.27 |
| Vector search threads | 0.93 | 1.34 |
| Brokers | 0.72 | 0.88 |
| Log nodes, whose code hardly changed | 0.47 | 0.51 |

An idle 6-core VM agreed, in single runs at 1,600 queries/s: the keyword readers took 1.09 core-ms a query against 0.87, and the vector readers 1.07 against 0.83.
There the new build used the `multilingual` analyzer.

The new build refuses at 2,400 but answers more than that when it is offered more, so it also sheds below its capacity.

## Suspects

| Suspect | Test | Result |
|---|---|---|
| Reduced inlining | One replica of each role ran without those flags | No difference: keyword threads 0.64 and 0.63 cores, vector 0.70 without and 0.64 with |
| The readers no longer pace their batches | A throwaway switch rested between turns, for periods of 20 ms | No gain by itself: keyword 0.89 and vector 0.90 core-ms, against 0.86 and 0.89 |
| A flow spreads over threads too early | A further thread after 16 ms of queued work instead of 4 | **0.78 and 0.79.** With the rests too, 0.80 and 0.75, and 9 ms more latency |
| Compressed documents | Profile | A fetch is 8.9% of a keyword reader's samples, against 4.6% |
| Counting ended rows from postings | Profile | Looking terms up is 10.1%, against 9.1% with the old live counts |
| The lanes' own cost at a depth of 100 | In process | Keyword 8 to 16% more, vector 18 to 27% more |

The switch ran for five slices of 3 s for each variant, in random order, at 1,800 queries/s on the same busy machine. Figures are medians for both readers of a lane.
The 16 ms is not in the product yet: a reader would report that voluntary wait as queueing delay, which could sustain shedding on idle cores.

## What 1.5 times would take

At 2,000 queries/s, 0.3.0's nodes took 3.9 cores, of which 1.7 were search threads. A third less in all means searches four times as fast if nothing else
changes (calculated). Both new designs gain from a high floor or a shallow share of the top 100, and two partitions give neither. The brokers and the log
[have no large part to remove](broker-cost.md).

## One-core readers

Eight one-core reader VMs, two brokers of three cores, TLS, 2M documents on four partitions, `6035beb2`; one run.

| Case | Result |
|---|---|
| 600 queries/s | p50 50 ms, p99 123 ms |
| 900 queries/s | 12% refused |
| 1,200 to 1,500 queries/s | 34 to 47% refused, with the busiest reader 32% idle by its own count, and 82% busy by its host's |
| Restart of the log leader at 450 queries/s | No failure; p99 80 ms |
| Restart of a keyword reader | No failure; p99 119 ms |
| Restart of a vector reader | No failure; p99 88 ms |
| Restart of a broker | **688 of 40,877 searches failed** |

That run showed that the admission window followed the longest delay of any reader. A simulation reproduced it, and merges now take the mean; see
[read-queue.md](read-queue.md). The machines were not run again.
