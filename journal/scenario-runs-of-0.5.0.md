# The failure scenarios on 0.5.0 (K39 to K41, K48, K66, K67, K69 to K71)

These are all runs that were started during the work on [K39](bugs/k39-drain-takes-cores.md). Each had a virtual machine with 32 AMD EPYC cores to itself, 16 of them for
the cluster. **Its host had other tenants;** "steal" is the time for which all 32 cores together waited for the host. Each row is one run. The second run of a pair got
the goodput that the first had found, so its JVMs were colder. No sampled answer was wrong, and no page was shifted.

| Build | Content |
|---|---|
| A | `2556dfc4` |
| B | `8938c6aa` with the third attempt at K39 |
| C | `97faacf5`, which has the fix of K39 |
| D | C with the rejected attempts at [K48](bugs/k48-commit-latency-in-overload.md) and [K51](bugs/k51-import-delays-searches.md) |
| E | `de6a8a4f` |

| Scenario | Build | Goodput | Steal, s | Result |
|---|---|--:|--:|---|
| `overload` | A | 2,200 | 8 | Failed: p99 of answers 263 ms; 2,060 answered a second |
| | B | | 1 | Failed: answers 266 ms, refusals 151 ms, acknowledgments 254 ms; 2,300 a second |
| | D | 2,000 | 11 | Failed: answers 200 ms; 2,036 a second |
| | C | | 1 | Failed: answers 241 ms, refusals 280 ms; 2,397 a second |
| `delta-backlog`, **10 million rows** | A | 2,844 | 203 | Failed `fixed_heap`; at least 24,277 queries refused. The check of the answers ended with `snapshot_expired`: a write's outcome was unknown, and the scenario keeps 20 s of log. |
| | B | | 405 | Failed `fixed_heap`; 2,553 queries refused in the restart, 14,865 in the drain and 3,358 after it |
| `pinned-cursors` | A | 3,169 | 115 | Failed: query p99 211 ms. No query was refused. |
| | B | | 457 | Failed: 26,166 queries refused, 6,798 failed pages, and [`disk_falls_back`](bugs/slow-store-copy.md) |
| `reader-kill` | E | 2,200, **not searched** | 621 | Passed: p99.9 149 ms |
| | 0.4.0 | | 34 | Passed: p99.9 60 ms |
| `slow-partition` | E | 2,250 | 1,288 | Failed the latency gates of its first four phases, also the healthy one, with 2,712 refused queries; and [`refusals_name_a_frozen_partition`](bugs/k41-refusals-after-an-outage.md) |
| | 0.4.0 | | | Stopped after 28 s for lack of time |

In `reader-kill`, the search threads took 8.6 cores in E and 2.9 in 0.4.0, whose run had far less steal.

Two runs on a busy machine only checked the harness. `overload` on 4 cores with 200,000 documents failed the latency of answers and refusals.
`pinned-cursors` on 5 cores beside a compilation passed its disk gates and failed 12,007 pages.

## The refusals (K40, K69, K70)

Every thread's CPU time was sampled each second. In each recorded period with over 4 refusals, at least 14.1 of the 16 cores were busy or stolen.

| Cores in `pinned-cursors` at 2,218 queries/s | Busy or stolen | Stolen | Search threads | A restarted reader's JIT | Refused |
|---|--:|--:|--:|--:|--:|
| The whole run of A | 12.2 | 0.0 | 8.3 | | 0 |
| A, after each keyword reader's restart | 15.1; 15.5 | 0.0 | 8.8; 8.9 | 1.7; 1.9 | 0, but a p99 of up to 455 ms |
| B, its three periods with refusals | 14.1 to 14.3 | 1.6 to 2.3 | 8.1 to 9.1 | up to 0.7 | 26,166 |

So 70% of the goodput takes three quarters of the cores, and in `delta-backlog` 85%. A restarted JVM's compilation takes most of the rest, which is the cause of
[K46](bugs/r2-new-cluster.md) and shares its test. Pages were refused when the host took two more cores. The earlier runs of K40 and K69 have no such samples, so that
they had this cause is an inference.

Two intermittent expected failures in `AvailabilityTest` apply the scenarios' latency gate to readers that share one core, at 70% of their capacity:
`aDrainDelaysNoSearchAtSevenTenthsOfTheCapacity` (K39, R3) and `aRestartDelaysNoPageAtSevenTenthsOfTheCapacity` (K40, K69).

K70 did not reproduce with spare cores: the 60 s of B before any fault refused none of 124,706 queries and 225,711 writes.

## The query path still collapses (K66, open)

`benchmarks/fan-out` no longer started, because its simulated controller refused a call that brokers now make. After that repair, E ran consecutive trials of 8 s with 147 s of steal.

| Queries/s | 4,000 | 4,000 | 5,000 | 5,000 | 5,000 | 7,000 | 4,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Failed | 0 | 48% | 16% | 0 | 25% | 23% | 25% |
| Messages to readers for each answer | 17 | 28 | 21 | 16 | 22 | 16 | 25 |

It therefore fails below a rate that it can answer. [One cause](bugs/k66-shedding-sustains-itself.md) was found later. The output of the same run of 0.4.0 was lost.

K67 was not compared with 0.3.0 again. On its two partitions, `reader-kill` refused nothing at 1,540 queries/s with 11.7 of 16 cores busy, which is below saturation.

## Pages of 1,000 hits (K71)

This did not reproduce. `bench operations --samples 300` ran twice on 1M documents and 6 cores of a busy machine, with the client's default JVM options.
The p99 was 74 and 62 ms for hybrid searches, 59 and 49 ms for keyword searches, and 90 and 79 ms for vector searches.
