# Scaling to 400 readers

## Problem

At 400 readers, anything that each reader sends to each broker, or the controller to each node, is multiplied by hundreds, and a
whole-corpus query waits for the slowest of 100 or more calls three times. [scaling-of-0.3.0.md](scaling-of-0.3.0.md) has the machines,
the method and the final figures. Trials here lasted 25 s and ran once unless a list is given, so they show directions.

## Messages

| Traffic | Before | Now |
|---|---|---|
| Progress, reader to broker | After each cut and every 150 ms: about 32 a second, or 12,700 a second at each broker of 400 readers (computed) | With a response if there is one. Otherwise at an interval that the broker sets for a total of 2,000 a second, or as a heartbeat every 125 to 175 ms. Up to 32 readers, after each cut as before. |
| Progress for a waiting read | | The broker sends the awaited timestamp to the readers that lack it, and they report each cut until they have it. |
| Manifests | Every changed manifest, whole, to every node | Own partitions only, known segments by name; see [placement.md](placement.md) |
| Cuts | To nodes in order of connection | Brokers and log nodes first, because writes wait for them |

The price of the interval is staleness: its p99 was 6 to 60 ms with 8 or 32 readers, and 90 to 110 ms with 128.

Sending a `min_ts` read straight to the readers, which would hold it until they reach the timestamp, needs no extra message. It was
not built: the read would hold an admission permit while it waits, and its timeout could no longer be `min_ts_not_reached`.

On these machines a message costs more outside the JVM than inside. A broker that served 60 whole-corpus queries/s from 128 readers
sent and received about 21,000 TCP segments a second each. Its JVM used 0.5 to 0.8 cores and the network tunnel 0.7 to 0.9.

## The tail of a wide query

With 128 readers, the first build had a p50 of 69 ms and a p99 of 164 ms at only 200 queries/s, with no machine above 66% CPU.
`min_ts` queries were no slower than others, so the wait for progress was not the cause. A later page, which skips the statistics
round, took 15 ms less. Each wide round costs the latency of its slowest call, and hedging began after 50 ms.

Now a round of 16 or more calls watches for its last eighth, and hedges those when they have taken half as long again. Three
brokers on equally fast machines ran side by side, each with its own client at 100 queries/s:

| Hedging | p50 (ms), three trials | p99 (ms) |
|---|---|---|
| After 50 ms | 79, 67, 83 | 160, 145, 163 |
| **Stragglers at 1.5 times, budget of 1 in 20 calls** | 65, 60, 64 | 148, 131, 142 |
| Stragglers at 1.1 times, budget of 1 in 8 | 53, 61, 67 | 121, 137, 135 |

The last row is a little better, but the larger budget would also apply to a small cluster in overload. The gain did not repeat in
full when all brokers used the chosen setting ten minutes later (p99 195 ms at 400 queries/s, on brokers that were 45 s old).

Two changes to the choice of replica have no measurement of their own. A broker of a large cluster has about one call pending at a
reader, so it now also compares recent latencies. And a snapshot prefers the replicas of one zone, which cover the partitions
without overlap.

What would remove the limit is fewer calls from one machine: a tree in which each of several brokers merges a group of readers, or
statistics that travel with the search. Neither is built.

## Downloads

On one-core readers, refusals coincided with large merges. Both replicas download the result at the same time, and the network's
CPU time is not at the background priority of the thread that reads. A serving replica now downloads from S3 at no more than
16 MiB/s a core. Eight readers, `tenants`, share of queries refused in each trial:

| Queries/s | Unlimited | Limited |
|---|---|---|
| 1,600 | 0, 5.0% | 0, 1.2% (the first trial of a cold client) |
| 2,000 | 4.0%, 3.7% | 0, 0, 0.4% |

The limit has a cost. Flushes are installed after the large download, so the delta grows meanwhile: to 190,000 rows on eight readers
that had 1M rows a partition and took 4,000 changes/s. It is also why `steady_state` is noisy in short trials.

## Failures on the way

- **Twice the data did not fit.** With 2M rows, a keyword reader had 2.3 GB of files beside its heap on a 4 GiB machine. It read
  from disk while it served, and most trials had refusals. The runs use 1M rows a reader.
- **Loading through one-core readers** ran at 16,000 documents/s, because a flooded partition paces its writers. One reader lagged
  for 10 s and lost its partitions to readers that were just as busy. Without readers, the same client wrote 100,000 a second. Load
  first, then start the readers.
- **A one-core reader needs about 90 s of traffic** before the JIT has compiled its lane. Until then it refuses calls at a quarter
  of its later rate.
- **The first ladder on 400 readers was invalid.** Four of five clients had an old list of brokers and an old client count, so they sent
  1.2 times the rate, most of it to five brokers. It was discarded and repeated.
- **A cold client fails its first one or two trials**, with send delays of up to a second while it compiles and opens TLS connections.
  Every series therefore starts with trials that are not reported.

## Open

- **Write latency grows with the number of nodes**, even at light load. The leader's machine used 1.9 cores, mostly outside the JVM, to
  send each cut to 440 nodes. Followers now serve the readers; see [cut-distribution.md](cut-distribution.md).
- **A steady cluster still moved a replica.** At least one vector replica moved while the load rose on 400 readers. Call rates restart
  from zero on a new host, so a move lowers its partition's weight for a minute. How many moves followed from that was not counted.
- **Draining a reader under load refused 0.3% of the queries** on eight readers at 800 queries/s, with a third vector replica added at
  the same time. Its zone had one other keyword reader, which took all four partitions. The drain took about 45 s.
