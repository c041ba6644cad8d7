# 400 readers at the target's rate

## Questions that need many machines

1. What does each role cost with TLS, S3 and a real network, at 15,000 to 25,000 queries/s and at 50,000 changes/s? One machine carries neither rate.
   Forty readers on 20 partitions each get the calls of one of 400. With 200 partitions, the same machines have the whole write path.
2. Do 400 readers hold 150 ms at those rates, and through faults?
3. Do the 40 readers pass 15,000 queries/s after the changes to the read limit and to the roots' batches? Only then is the second question worth 400.

## Runs

| Run | Core-hours | Result |
|---|--:|---|
| `full-reader --documents 50000 --reader-cores 3`, on a shared Xeon | | Both lanes passed 16,000 searches/s at 0.07 to 0.08 core-ms, so the readers got 3 cores. |
| 14 local processes, every fault, 42 queries/s | | 264 answers were right. With its default 8 writers, `verify` ran out of a 700 MB heap, so it now has 2. |
| 100 machines | 61 | **No replay.** I allowed 15 to 18 s to reach the machines, and the clients started too late. Bulk loads of 1M and 10M documents took 21 and 50 s. |
| 196 machines, both shapes side by side | 151 | [docs/scaling.md](../docs/scaling.md) |
| 80 machines, 40 readers, after the changes of question 3 | about 80 | Worse: [docs/scaling.md](../docs/scaling.md#query-rate). `verify` found no violation in 16,710 writes. |

The second question is open. Forty readers missed the latency gate from 8,000 queries/s, which predicts no pass on 400, so that cluster was not started.

## One slow merger slows every query

In the last run, one of three mergers had 3.9 of its 8 cores withheld. At 15,000 queries/s its rounds took 140 ms, against 37 and 44 on the others, and the roots' keyword stage took 190 to 230 ms.
It kept most of its range, while five brokers used about 2 cores each. Without it, 97% of the queries were answered, at a median of 309 ms.

## Findings of the first runs

- **Latency fails long before CPU.** The reader alone had a p99 of 15 to 23 ms at 16,000 searches/s, and I expected a cluster to add little. At 15,000 the brokers' mean stages were 11 ms
  for the probe, 65 for the keyword round, 77 for the vector round and 27 for the fetch, with the readers at 47% to 57%. Stolen CPU time is one suspect; it was not isolated.
- **The write p99 is 123 ms at only 1,000 changes/s,** which leaves little of the gate.
- **Refusals come in bursts.** At 10,000 queries/s, one client's refusals all fell in 9 s, after 43 s without any. The cause is not known.
- **One silent keyword reader of 20 caused refusals** of queries and writes at 7,000 queries/s.
- **In one of four loads, 24 of 30 workers exited at their start** with `collection_not_found: The load has ended`. The other six generated their shares, and published all
  10M documents. Workers that read files could not have done so. [The cause](bugs/load-ends-at-cluster-start.md) was in the script.
- **Indexers logged `edits are not confirmed`** for 7 s at the start of that same cluster, and never during the replay. The two may have one cause.
