# The failure scenarios on 0.7.0

These are all runs that were started, in order, on virtual machines of their own with 32 AMD EPYC cores, 16 of them for the cluster. The hosts had other tenants; steal is the time for which
all 32 cores together waited for the host. **Only the goodput of `node-faults` was searched:** each other is a figure [of 0.6.0](scenario-runs-of-0.6.0.md). "Draft" is an earlier version of [the read limit](load-signal.md) with tracing.

| Scenario | Commit | Goodput | Steal, s | Result |
|---|---|--:|--:|---|
| `overload` | Draft | 4,500 | 130 | Failed: p99 of answers 439 ms, of refusals 458 ms, of acknowledgments 12.8 s, probably because of [the client](bugs/client-batch-lock.md) |
| `pinned-cursors` | Draft | 5,900 | 916 | Failed: 50,661 queries and 98,035 writes refused, 5,609 failed pages. The trace showed saturated cores and batches of 100 to 200 ms wherever it showed refusals. |
| `overload` | `2105ae80` | 4,500 | 1 | Passed: answers 119 ms, refusals 44 ms, acknowledgments 106 ms; 5,357 answers a second |
| `slow-partition` | `2105ae80` | 3,500 | 3 | Passed. The query p99 was 44 to 63 ms by phase. All 5,827 refusals named the frozen partition. |
| `pinned-cursors` | `2105ae80` | 5,900 | 1,762 | Failed: 41,491 queries and 51,435 writes refused, 4,934 failed pages. Steal reached 51% of all cores. The last two restarts had almost none, and no query was refused there. |
| `pinned-cursors` | `2105ae80` | 5,900 | 272 | Stopped in the warm-up, by a rule set before the run: 30 s with at least 10% of steal |
| `pinned-cursors` | `2105ae80` | 5,900 | 5 | Passed: query p99 135 ms, write p99 120 ms. No refusal, and none of 30,601 cursors failed or shifted. 647 writes got no response when a broker was killed. |
| `pinned-cursors` | `2105ae80` | 5,900 | 2 | Passed: 105 and 118 ms; no refusal, 494 writes without a response |
| `slow-partition` | `2105ae80` | 3,500 | 11 | Passed: 49 to 66 ms by phase. All 5,762 refusals named the frozen partition. |
| `surge` | `2105ae80` | 4,500 | 168 | Passed |
| `reader-kill` | `2105ae80` | 4,900 | 207 | Passed: p99.9 95 ms |
| `node-faults` | `1b31a680` | 4,000, searched | 15 | No verdict: a time limit of 880 s ended it after the last phase, during the check of the answers |
| `delta-backlog` | `1b31a680` | 4,000 | 3 | Passed with 30 million rows |
| `node-faults` | `1b31a680` | 4,000 | 1,545 | Stopped in the warm-up, by the same rule |
| `node-faults` | `1b31a680` | 4,000 | 563 | Failed: query latency in five phases; 3,536 queries and 1,460 writes were refused in two of them |
| `pinned-cursors` | `1b31a680` | 5,900 | 354 | Failed: query p99 444 ms, write p99 225 ms; 1,795 queries and 364 writes refused, 233 failed pages. None of 30,368 cursors shifted. |
| `pinned-cursors` | `1b31a680` | 5,900 | 12 | **Failed on a quiet host:** query p99 282 ms; 3,501 queries and 2,902 writes refused, 507 failed pages. None of 30,094 cursors shifted. |
| `slow-partition` | `1b31a680` | 3,500 | 10 | Passed: 47 to 87 ms by phase. All 5,678 refusals named the frozen partition. |
| `slow-partition` | `1b31a680` | 3,500 | 16 | Passed: 48 to 93 ms by phase. All 9,786 refusals named one of 45 frozen partitions. |
| `overload` | `1b31a680` | 4,500 | 6 | Passed: answers 120 ms, refusals 44 ms, acknowledgments 105 ms; 4,990 answers a second |
| `reader-kill` | `1b31a680` | 4,900 | 1 | Passed: p99.9 115 ms |

The runs of `1b31a680` used three machines: one for the first two, one for the next three, and one for the last five. `surge` was not run on that commit, for lack of machine time.
Each of its runs with a verdict checked 320 answers, and none was wrong. **No commit has passed all seven scenarios.**

Before these, the draft ran `overload` with 100,000 documents on 3 cores of a shared machine, to check the readers' reports. It failed the three latency gates and `refusal_code`.

## `pinned-cursors` on `1b31a680`

Both runs failed `query_latency`, `write_acknowledgment` and `no_failed_page`, and passed the other gates. Every refusal was `overloaded`. Another 714 and 620 writes on the killed brokers got no response.

In the first, all refusals came in 2 s, about 8 s after the last broker's kill, while steal was 15% to 20% of all cores. The query p99 had already reached 497 ms after the kill of `keyword-reader-1`, with little steal.

In the second, all refusals came in 2 s without any steal, after the kill of `vector-reader-1`:

| Seconds after the kill, about | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|
| Query p99, ms | 179 | 355 | 447 | Refused | Refused | 187 |
| Refused queries; writes | 0 | 0 | 0 | 2,218; 1,226 | 1,283; 1,676 | 0 |

**The cause was not established,** because the runs had no trace and no CPU samples. The latency rose for 3 s before the first refusal, which suggests a real lack of capacity while the new reader
started on the same cores, as [in 0.6.0](scenario-runs-of-0.6.0.md#pinned-cursors). The assumed goodput may also be too high for this machine or this commit: `overload` answered 7% fewer queries
there than `2105ae80` did on another machine. The two commits were not run on one machine, so a regression is not ruled out. The next step is to do that, with a searched goodput.

## `node-faults`

The search passed 4,000 queries/s at its second trial, and failed 4,125 twice. In that run's series by second, no query was refused, and only 246 writes failed, in the second of the broker's kill.
Four seconds had a query p99 above 150 ms, at most 222 ms. Its gates were not evaluated, so it is not a pass.

The failed run took that goodput to another machine. Steal was 5% to 11% of all cores during most of the first three rows. **The other two had none.**

| Phase | Query p99, ms | Refused queries; writes |
|---|--:|---|
| `kill_broker-0` | 367 | None; 253 writes got no response, which the gate allows |
| `kill_log-0` | Refused | 3,092; 1,460 |
| `restart_log-0` | 680 | 444; 0 |
| `restart_keyword-reader-0` | 157 | None |
| `restart_vector-reader-0` | 182 | None |

The other eight faults had a p99 of 66 to 133 ms, and no refusal.

## `delta-backlog`

| Phase, at 2,800 queries/s | Seconds | Query p99, ms | Write p99, ms |
|---|--:|--:|--:|
| Backlog | 60 | 63 | 88 |
| Reader restart | 6 | 136 | 114 |
| Drain | 301 | 79 | 103 |
| Merged | 60 | 70 | 93 |

The fill took 114 s and the flush 230 s. The readers' heap was 59 to 86 MiB during the fill.
