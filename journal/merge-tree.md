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
