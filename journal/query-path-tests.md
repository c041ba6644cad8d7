# Testing the proof and the merge tree

The batched query path passed all broker tests before its proof or its mergers had run: the default local cluster needs neither,
and the broker's fake reader always fails the proof. Real processes ran on a busy shared 32-core machine; simulated times are virtual.

## Where to test

| Option | Result |
|---|---|
| A property test that calls the keyword index and copies the reader's dispatch | Passed while every probed search of a real cluster had no keyword hit. Replaced. |
| **The same through the reader's `CallExecutor`** (`CandidateProofTest`) | Fails on that bug in all six corpora |
| **Real trees, streams and progress pacing, with 400 simulated readers** (`QueryTreeFaultTest`, `QueryTreeTrafficTest`) | Shows bugs 2 to 4. A result is a checksum of its query, snapshot and partitions, so a missing or repeated part changes it. |
| **Three real brokers with `readers_per_merger=2`** (`MergerFaultTest`) | Found bug 1. Pausing, killing, restarting and stopping a merger failed no request; the slowest took 174, 158, 167 and 90 ms. |

## Bugs

1. **A probed search had no keyword hits.** The candidate request kept `returns_statistics`, so readers returned only their counts,
   and the proof took the absence of a floor for a floor of 0. It now refuses such a result.
2. **A merger that was cut off from its readers delayed all roots.** It still sent heartbeats, so every wide query waited for a third
   of its timeout (median 340 ms) while the cut lasted. It now reports the partitions for which it hears no replica, and a root that
   hears one uses the next merger; 500 ms into a cut, no read takes 150 ms. Not built: a merger that withdraws by itself when a
   partition is silent, because a real outage would then remove every merger in turn.
3. **A refusal through a merger named the wrong partition**, the first of the range, because the root wrapped it again.
4. **Load overrode the replicas' shares.** One dispatch of a busy merger queues more queries than the preference was worth. A lost
   reader's load then stopped at the readers that two mergers share.

| Busiest reader's load after losing one of 200, relative to the mean | 400 reads/s | 25,000 reads/s, 59% busy | p99 at that rate, ms |
|---|--:|--:|--:|
| Equal shares | 1.55 | 1.24 | 51 |
| `ReplicaWeights` (calculated: 1.02) | 1.04 to 1.07 | 1.30 | 51 |
| With a preference of 128 instead of 32 | | 1.07 | 52 |
| With a preference of 512 | | 1.05 | 61 |
| **With a wide batch's pending queries divided by 4** | | 1.10 to 1.13 | 49 to 52 |

A larger preference would also outweigh a slow or warming reader's cost, so the divisor was chosen. It has not run on real machines.

## The proof

A seed checks 1,232 queries and their second pages. No proved answer was wrong in seeds 1 to 9 with the first estimator, or in
seed 1 with the confidence bounds that replaced it, which proved 613 queries. Half of the queries have statistics that are wrong by up
to 100 times and a floor close to the last hit, and a quarter have a stale probe.

| Change to the product | Corpora that fail, of 6 |
|---|--:|
| The bound ignores the average length | 5 |
| The bound ignores the ratio of the idfs | 5 |
| The root ignores floors that readers raised | 5 |
| A truncated tie is reported as complete | 1 |

## The tree

An idle tree answers both lanes in 3 ms. A reader's message has 1 wide query at 20 reads/s and 60 at 25,000. With a timeout of
1,000 ms, no single fault failed a read of another root in seeds 1 to 8.

| Fault | Slowest read, ms |
|---|--:|
| A merger or a reader is killed or replaced, or a reader refuses | 47 |
| A merger is paused, loses power or cannot send to brokers | 100 |
| A reader is paused, slow, or cut off in either direction | 123 |
| A merger cannot hear its readers | 363, until it is bypassed |
| A merger cannot hear roots, or cannot send to readers, while the other direction works | 364, **for as long as the cut lasts** |

The last row remains. TCP should turn one-way packet loss into silence, since acknowledgments stop, but a proxy need not.

Two changes to `Scatter` survived the first schedules: accepting a result that overlaps an earlier one, and never cancelling a lost
attempt. Each now has a schedule that fails on it.
