# Batches and the merge tree

## Problem

In release 0.3.0 each query made its own calls: 610 in three serial rounds on 400 readers, for 43 to 85 broker core-ms, and a
`whole-corpus` goodput of 0 ([scaling.md](scaling.md)). The cost of a message, not of a search, was the limit, so the number of
messages had to stop growing with queries × readers.

[one-wide-round.md](one-wide-round.md) covers the probe, [many-partitions.md](many-partitions.md) the reader's side, and
[query-path-tests.md](query-path-tests.md) the tests and the bugs that they found.

## Design

The rejected options in this table were rejected by reasoning; they were not built.

| Question | Choice | Rejected |
|---|---|---|
| Code for the two levels | One `Scatter` with a `Router` for mergers and one for readers. A merger serves the readers' protocol. | Separate root and merger code, which needs failover, hedging and cancellation twice. |
| Encoding | Each query is serialized once as protobuf, and mergers forward the bytes. A reader decodes each query once. | Columns of terms and vectors: every search option would need a second, hand-written codec. |
| Joining roots' batches | A merger puts the batches of all roots in one message for each reader. They keep their own snapshots. | One snapshot for all roots, which needs a round to agree on it, or a global watermark. |
| Unit of a result | One query. A slow query never holds its batch's other results. | One response for each batch. |
| Partial failure | A query keeps the set of partitions that it lacks, and accepts a result only if that is a subset of it. | Results by partition, which could be combined freely but cannot be merged below the root. |
| Merger for a range | The first usable broker from the i-th on, by name. Brokers that disagree lose only batch size. | Assignment by the controller, which would put it on the failover path. |
| Progress | A merger relays its readers' progress every 20 ms. A root subscribes directly to any reader that no merger relays. | Failover of the relay by agreement. |
| Fetches and probes | Straight to the readers. Each touches few partitions, and others for each query, so a merger saves no message. | Through the tree, which adds a hop. |
| A truncated ranking that may hide a hit | Repeat the round for all partitions at full depth. | Asking only the truncated readers, as 0.3.0 did: a merged result no longer names them. |
| Batch size | A budget of 4,000 messages a second for each window, and at most 10 ms. An idle window sends at once. | A fixed interval, which an idle cluster would pay at both levels. |
| Snapshot ownership | A worker opens the partition snapshots for its calls, and they are confined to its thread. | Reference counts on a shared snapshot: a missed count crashes the JVM, whereas confinement throws. |

Release 0.3.0 hedged the last readers of a round early, which had lowered its p99 by a tenth. That is gone, because a merger's round
has at most about `readers_per_merger` readers. Its effect on the tree was not measured.

## Failures

- **A reader's snapshot could be closed during its search,** which unmapped the segment and crashed the JVM. This was fixed first.
- **The first runs on many machines were invalid.** The object store's disk was full, so the cluster refused writes.
- **Cold JVMs dominate any short run.** One-core readers refused most queries for minutes at rates that they later held. All figures
  below follow at least 4 minutes of rising load.
- **Wrong guess: the readers' pacing causes the wide query's latency.** On 64 readers at 800 queries/s, each row below adds one change
  to the row above it. All differences are within the spread of the trials (11 s each), so nothing was changed.

| Variant | p50 / p99 (ms), three trials |
|---|---|
| Default | 56/114, 47/112, 45/132 |
| No pacing in the keyword lane | 52/126, 44/103, 50/97 |
| No pacing in either lane | 47/101, 45/90, 51/113 |
| Hedges after 20 ms at the earliest | 51/110, 50/116, 44/106 |
| No batch window | 57/138, 42/96, 46/109 |
| A statistics round in place of the probe | 42/116, 56/109, 53/105 |
| A stronger preference for the weighted replica | 51/106, 54/108, 53/106 |

So at this size and rate, neither the window nor the probe lowers latency. They have to pay for themselves in CPU, on wider clusters.

## Measurements with simulated readers

`benchmarks/fan-out` ([method](../docs/benchmarking.md#brokers-with-400-simulated-readers)) ran 10 brokers, 400 simulated readers and the client on one
virtual machine with 32 AMD EPYC cores. Our limit was 5 broker core-ms a query, and our goal 2. **At 4,000 queries/s the limit holds and the goal does not.
At 500 neither does,** because the brokers use about 7 cores there, mostly on a fixed budget of messages. Each further query adds about 1.4 core-ms (calculated).
The machine cannot carry much over 5,000 queries/s, so the main job's 25,000 were not measured.

| Run, 10 s a rate | 500/s: core-ms | p50 / p99 (ms) | 4,000/s: core-ms | p50 / p99 (ms) |
|---|--:|---|--:|---|
| 1; its virtual CPUs waited 72 s for the host | 17.65 | 16 / 199 refused | 3.33 | 54 / 560, 49 refused |
| 2 | 14.51 | 14 / 21 | 2.98 | 38 / 58 |
| 3 | 13.06 | 13 / 19 | 2.86 | 34 / 423 |

### Each part by itself

A throwaway build turned one part off at a time in running brokers. Pairs are core-ms in two runs, with trials of 4 s. Messages are those to readers, for each query.

| Variant | 500/s | Messages | 4,000/s | Messages |
|---|--:|--:|--:|--:|
| Default | 13.9; 13.8 | 59 | 2.89; 2.70 | 18 |
| No mergers (`readers_per_merger` of 400) | 17.4; 15.1 | 220 | **2.22; 2.14** | 22 |
| No window at the root | 14.4; 13.4 | 58 | 3.83; 3.77 | 18 |
| No window at the mergers | 26.3; 24.8 | 214 | 3.65; 3.64 | 26 |
| No shared snapshots | 14.2; 13.3 | 60 | 2.94; 2.74 | 18 |
| No progress relay | 20.5; 19.6 | 57 | 3.59; 3.50 | 18 |

- **Both windows and the relay pay.** The root's window does so only at the higher rate.
- **Shared snapshots gained nothing measurable.** Cuts are 40 ms apart, so reads that arrive together select the same snapshot anyway.
- **Mergers cost the brokers more than they save at 4,000 queries/s, with this client.** It collects up to 8 ms of requests for one broker, so each root
  gets about 15 bursts a second (calculated), and sends few messages even alone. With many independent clients, as at 500/s, every root would send to
  every reader in each window. That case was not measured at a high rate, nor was the readers' cost of the messages.

### What else was tried

The profile is flat. On 3 brokers and 60 partitions, on a busy machine, system calls took 27% of the samples, the JIT compiler 10%,
parsing responses 6%, merging 6% and the proof 5%. gRPC's write path, with its system calls, took 14%.

| Change | 500/s | 4,000/s | Decision |
|---|--:|--:|---|
| Length-prefixed frames on plain Netty, without flow control or sender threads; one run | 11.9 | 2.52; 2.54 | About a tenth less, which does not pay for our own keepalive, flow control and TLS set-up. |
| 2 event loops a broker, not 8; one run | 13.2 | 2.67, then a collapse | Not taken. |
| Timer and network threads send without the stream's sender thread | 13.7; 13.1 | 2.94; 2.76 | No gain. |
| The proof ranks only the 100 best groups | | | Taken: about 170 in place of 240 µs in a noisy microbenchmark. It is invisible in the total. |

In single trials at 5,000 queries/s, against 2.80 core-ms, these gained nothing either: mergers that return 24 hits in place of 100 (2.76),
a root window of 10 ms (2.93), and fetches through the mergers, although that halved the messages to readers (2.89).

### Open: collapses near saturation

2 of the 6 trials of the default query path over gRPC at 4,000 queries/s in the throwaway build, and 10 of the 18 trials at 5,000, which had a shorter warm-up and simulated readers that closed idle streams, refused
a quarter of their queries or more. Most of them sent more messages for each answered query, up to twice as many. Plain Netty frames collapsed too. We have not found the cause.
Our guess is feedback: a stall of 100 ms makes roots replace mergers and subscribe to readers directly, which adds load.

A simulation shows one possible cause: a latency above 150 ms [shrinks the read limit](load-rule.md#a-capacity-that-must-be-confirmed).

### Latency of a wide round

On [40 real readers](full-rate.md), a keyword round took 28 to 65 ms and a probe 5 to 11. No batch waits for an earlier one anywhere in the tree, so I found no queue to remove.
A fetch took 10 to 13 ms directly and 22 to 27 through the mergers, which is probably the tree's own cost there. The rest is the wait for the slowest of 20 readers; two new metrics separate these.

| Change | Gain by itself |
|---|---|
| A root sends a batch as soon as it has two queries for each merger. With equal intervals at both levels, one message that misses its merger's dispatch delays the query by a whole interval. | In simulation, with 8 ms round trips between brokers and 7,000 reads/s a root, the mean fell from 40.5 to 32.1 ms. |
| A merger hedges a reader after 2.5 times the median of its batch, and at least 25 ms, while half of the retry budget is left. At 11,000 queries/s, roughly 1 of 200 calls had waited for the usual hedge, so most rounds to 200 readers would. | In simulation, where each of 400 readers pauses for 80 ms once in 8 s, p50; p99 fell from 73; 131 to 49; 89 ms. A timer of 5 ms in place of 10 gave 48; 84, and was not taken. |
| A merger keeps the hits that its share of the partitions is likely to contribute: 25 of 100 with ten mergers. | A root parses and reserves a quarter of the hits (calculated). Merging and sending were 18% of a real broker's samples at 15,000 queries/s. It was not timed; the earlier trial above showed 1%. |

On the main job a broker's profile is flat. Its largest parts are the HTTP response's system calls (9%), the compiler (9%), writing JSON (7%), parsing readers' responses (6%) and
fusion (5%). A broker is a sixth of the cluster, so halving any of them gains under 1%, and none was changed.

## 8 and 64 readers

Shared VMs with one core for each reader, 250,000 documents a partition, TLS, default settings and an untuned seed (4127);
[scaling-of-0.3.0.md](scaling-of-0.3.0.md#whole-corpus-queries) has the shapes. Each cell is query p50 / p99 in ms, and "refused" means more than 1%.

| Queries/s | 8 readers, `8de3b42` | 64 readers, `8de3b42` | 8 readers, `acabba7` | 64 readers, `acabba7` |
|---:|---|---|---|---|
| 600 | 43/134 | 60/178 | 45/249, 44/89 | 53/116, 51/108 |
| 700 | 45/153 | 62/145 | 47/256, 46/106 | 57/121, 54/119 |
| 800 | 49/845 | 72/159 | 45/129, 47/116 | 58/121, 58/135 |
| 900 | 51/535 | 75/171 | 49/134, 54/201 | 65/138, 59/122 |
| 1,000 | refused | 75/170 | refused, 55/279 | 71/173, 61/142 |
| 1,100 | refused | 80/198 | refused twice | 74/147, 63/136 |
| 1,200 | refused | 83/207 | refused twice | 75/157, 69/146 |

The second build differs mainly in the probe's margins and in admission shares, so most of the difference is probably the machines: a fixed Python loop took
0.6 to 1.7 s on them. The first one or two trials of each client process had a send delay p99 of up to 38 ms, and often failed.

The small cluster ends in refusals, while the large one refused nothing and ends at the latency gate. Second keyword rounds were 0.05% and
0.07% of 387,000 queries at `acabba7`. A run before `d31fb4d` is void, because probed searches had no keyword hits.

At 600 queries/s on the 64 readers, with clients on three of the four brokers, the fourth was paused for 8 s and then destroyed, and then one
reader was destroyed. No request was refused in the three trials with a fault (p99 149, 129 and 140 ms). Before them, the warm-up had 211
refusals, and one trial a p99 of 170 ms. `verify` ran throughout and found no violation in 17,136 writes and 6,314 reads. Afterwards the lowest
class's recall was 1.000 at 10 and 0.996 at 100.

## Open: two partitions are slower than in 0.3.0

Each 8-core VM ran both releases (`b515556` and `9c0bebc`) with 1M documents, and a second VM loaded them in turn. Each figure is the highest rate
that passed the latency, acknowledgment and staleness gates in a ladder of 16 s trials, with steps of 300 to 500 queries/s.

| Workload | VM | 0.3.0 | Merge tree |
|---|---:|---|---|
| `whole-corpus`, 2 partitions | 1 | 1,900; 1,900; 2,200 | 1,600; 1,600; 1,900 |
| | 2 | 1,900; 1,600; 1,600 | 1,300; 1,900; 1,600 |
| | 3 | 1,600; 1,600; 1,900 | 1,300; 1,600; 1,600 |
| | 4 (slow) | 300; 300; 0 | 0; 0; 0 |
| `tenants` | 5 | 3,300; 2,000; 2,000 | 3,800; 3,800; 3,300 |
| | 6 | 2,800; 3,300; 2,400 | 2,400; 3,800; 2,800 |
| | 7 | 2,000; 300; 2,000 | 0; 2,000; 2,400 |
| | 8 | 2,000; 2,400; 3,300 | 1,000; 2,000; 2,800 |

`whole-corpus` lost about a tenth. `tenants` is within its noise, and its shared 24 GB disk ran low, which makes only the new release refuse writes.
With both clusters at 50 queries/s at the same time, the new p50 was higher in 19 of 24 trials, by a median of 0.3 ms of about 9.

The cause is not known. What the measurements say so far:

- With both clusters under the same load (`1b457ea`), the brokers used 5 to 11% more CPU, and the log nodes 4 to 14%. The readers' search
  threads were within 8%. On `tenants` the indexer used 80% more in one sample of 28 s, perhaps for verifying its uploads. So the query path is not the only suspect.
- A broker's profile is flat. Dispatching queries is 6% of its samples, and the lookup of a collection by name 4% on `tenants`.
- An idle broker wakes its timer thread before it sends a batch, once for each round. That is an untested guess for the light load.
- [many-partitions.md](many-partitions.md) also saw earlier refusals on 2 partitions after its changes, at equal CPU.
