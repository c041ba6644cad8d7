# The failure scenarios on 0.7.0

These are all runs that were started, in order, on virtual machines of their own with 32 AMD EPYC cores, 16 of them for the cluster. The hosts had other tenants; steal is the time for which
all 32 cores together waited for the host. **No goodput was searched:** each is a figure [of 0.6.0](scenario-runs-of-0.6.0.md). "Draft" is an earlier version of [the read limit](load-signal.md) with tracing.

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

`node-faults` and `delta-backlog` were not run, for lack of machine time.

Before these, the draft ran `overload` with 100,000 documents on 3 cores of a shared machine, to check the readers' reports. It failed the three latency gates and `refusal_code`.
