# The failure scenarios on 0.6.0

These are all runs that were started on a virtual machine of their own: 32 AMD EPYC cores without AVX-512, 16 of them for the cluster. Its host had other tenants;
"steal" is the time for which all 32 cores together waited for the host. Each row is one run at the scenario's default size, so **no scenario has two consecutive passes.**

| Scenario | Commit | Goodput | Steal, s | Result |
|---|---|--:|--:|---|
| `overload` | `1736c26e` | 3,000 | 2,214 | Failed: p99 of answers 166 ms, of acknowledgments 207 ms; 2,446 answered a second |
| | `f2c7d800` | 4,700, **not searched** | 3 | Passed: answers 131 ms, refusals 44 ms, acknowledgments 110 ms; 5,188 a second |
| `reader-kill` | `1736c26e` | 4,922 | 5 | Passed: p99.9 87 ms |
| `slow-partition` | `1736c26e` | 4,022 | 103 | No verdict: after the last phase, the check of the answers ended with `snapshot_expired` |
| `pinned-cursors` | `1736c26e` | 5,906 | 184 | Failed: 24,935 queries and 17,591 writes refused, 2,423 failed pages. None of 28,178 cursors shifted. Stopped after 885 s, before the disk gates. |
| `delta-backlog` | `f2c7d800` | 4,000, **not searched** | 77 | Passed with 30 million rows |
| `slow-partition` | `37c746d3` | 3,500 | 580 | Failed: both latency gates in the flood, and `refusals_name_a_frozen_partition` |
| `overload` | `cbb9304e` | 4,500 | 77 | Passed: answers 138 ms, refusals 44 ms, acknowledgments 112 ms; 5,693 a second |
| | `cbb9304e` | 4,500, **not searched** | 2 | [Failed](load-rule.md#the-higher-target-hid-an-overload): answers 579 ms, acknowledgments 3,359 ms |
| | `76db9df9` | 4,500, **not searched** | 6 | Failed: answers 611 ms, acknowledgments 2,680 ms, and 174 `deadline_exceeded` |
| `pinned-cursors` | `cbb9304e` | 5,900, **not searched** | 6 | Failed: query p99 324 ms, 2,371 of 998,000 queries and 94 writes refused, 374 failed pages. None of 30,227 cursors shifted, and the disk gates passed. |
| `surge` | `cbb9304e` | 4,500, **not searched** | 1 | Passed |
| `reader-kill` | `cbb9304e` | 4,500, **not searched** | 1 | Passed: p99.9 121 ms |

`cbb9304e` and `76db9df9` have a read limit that was [reverted](load-rule.md#a-capacity-that-must-be-confirmed). The first two runs of `overload` differ so much in steal that they do not compare the commits. In the second, the first second had a p99 of 239 ms.

## `delta-backlog`

| Phase, at 2,800 queries/s | Query p99 | Write p99 | Busy cores |
|---|--:|--:|--:|
| Backlog | 50 ms | 85 ms | 7.8 |
| Reader restart | 104 ms | 102 ms | 12.6 |
| Drain | 77 ms | 109 ms | 11.4 |
| Merged | 65 ms | 89 ms | 9.0 |

Half of the cores were idle in the first phase, so this rate is probably below 70% of the real goodput. The fill took 120 s and the flush 230 s. Readers used 2.27 core-ms
a query with the backlog and 2.55 after it, and their heap was 52 to 85 MiB during the fill.

## `slow-partition`

The reference read the change feed from a timestamp that the log had already truncated. `80361ea0` applies the goodput search's writes first; the scenario was not run again.
Eight seconds had a refusal or a p99 above 150 ms. The worst were a write p99 of 1,418 ms with the slow log shard, a query p99 of 256 ms in the flood, and 8 failed
writes with frozen partitions. New replicas served after 10.4 s.

## `pinned-cursors`

At 4,134 queries/s, each of the first two reader restarts raised the p99 to 200 to 364 ms for 2 to 5 s, while JIT compilers took 2.1 to 2.5 cores.
Most refusals came later: 20,310 queries in 50 s around the last broker's restart, with a mean of 13.1 busy cores, 0.6 of them compiling, and no steal. Their cause is unknown.
The other 4,625 came in 12 s for which the CPU sampler has no data, so the machine may have stalled.

## `benchmarks/fan-out`

`f2c7d800` ran four consecutive trials with 696 s of steal. The run of `1736c26e`, with 930 s, ended with a stack trace, and its figures were not kept.

| Queries/s | 4,000 | 4,000 | 6,000 | 8,000 |
|---|--:|--:|--:|--:|
| Failed | 36% | 32% | 11% | 31% |
| Messages to readers for each query | 10.1 | 19.9 | 6.3 | 5.8 |

`cbb9304e` ran four trials with 10 s of steal, in this order.

| Queries/s | 4,000 | 8,000 | 12,000 | 3,400 |
|---|---|---|---|---|
| Result | 215 refused; p50 54 ms, p99 712; 3.6 core-ms | 26% failed, mostly in the replayer | 51% failed | None refused; 42 and 427 ms; 3.9 core-ms |

## `benchmarks/fairness`

The p99 in ms of the collection that is not flooded, from one run of each [command](../docs/load-control.md#fairness) on 8 virtual AMD EPYC cores. None of its searches was refused.

| Flood | 6 shared cores | 1 core a reader | 2 cores for two readers |
|---|--:|--:|--:|
| None | 4 | 16 | 16 |
| 4 clients with facets | 10 | 36 | 22 |
| 128 clients with facets | 17 | 67 | 117 |
| 128 with phrases | 17 | 27 | 38 |
| 128 with `exact` | 13 | 70 | 48 |
| 128 with 8,192 tokens | 21 | 35 | 62 |
| Batches of 256 slow searches on 8 collections | 49 | 69 | 82 |
| Batches of 14 MB of phrases | 62 | 91 | 124 |
| An import with 8 connections | 141 to **182** | **170** | 130 |
