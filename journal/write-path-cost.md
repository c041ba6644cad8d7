# The write path: fixed cost, latency and throughput

## Problem

The three log and controller nodes used 0.7 to 1.1 of 8 cores at any write rate above a few hundred a second. Write p99 missed
150 ms on 200 partitions even without a fault, and an acknowledgment at light load took 13.5 ms against a target of 10.

Unless stated otherwise, figures are single runs on 8-core virtual machines that also ran the load generator. They were slow ones:
a Python loop that takes 0.3 s on a quiet machine took 0.9 to 1.3 s.

## Where the CPU goes

The profile was flat, with no method of ours above 3%: Netty and gRPC 33%, the log writer and its fsync 11%, the appenders 10%,
the apply threads 9%. About 75 Raft commits a second cost 12 ms each, spread over some 60 thread wake-ups that each start with
cold caches. Only fewer commits, messages and hand-offs help. The floor is a commit's 3 fsyncs and 4 socket writes, which were
about a tenth of the profile.

| Change | Log and controller cores | Kept |
|---|---|---|
| None; 50,000 documents, 500 queries/s, 950 writes/s | 0.84; 0.22 idle | |
| Appends on pooled streams, for Raft and from brokers; proposals skip the client thread of Ratis; no timer for each Raft proposal; batches every 50 ms, not 40 | 0.60; 0.16 idle | Yes. Not separated: the interval alone removes a fifth of the shards' entries |
| C2 beside C1, two clusters side by side at 300 writes/s | C1: 0.54 to 0.58 throughout. C2: 0.77 to 0.96 for two minutes, about 0.52 for three, then 0.36 to 0.40 | A choice of `cluster up`; a deployed node uses C2 |
| C2 with a fifth of its thresholds | 1.0 for 90 s, and 0.42 to 0.49 after 150 s | No |
| C1 with a 32 MB young generation | 0.50 to 0.60 | No |

The target of 0.3 cores is missed. Two further steps were estimated from the profile and not built. Sending to one follower at once and to the
other with its heartbeat would save about 0.07 cores, but commits would lose the faster of two fsyncs. Merging the brokers'
batches into one Raft round would save about as much, and would concentrate all writes on one shard at a time.

The side-by-side clusters had 4 cores each and 10 s of warm-up. Their write p99 was 127 to 308 ms, which I attribute to the cold start
but did not check.

A peer without the streaming method gets unary calls. The three log nodes of a cluster of the previous release were upgraded one
by one under a sequential writer: none of 846 writes failed, and the slowest took 0.35 s.

## Two waits became one

A write waited up to 40 ms for its batch, and the batch up to 40 ms for the next cut, on unrelated timers. Now all brokers send at
the multiples of 50 ms in cluster time, which they estimate from the same cut. The sequencer's token bucket refills faster than
that, so it can cut 6 ms after the first report. It gathers only while its cuts serve several requests each.

| `slow-partition`, 350 queries/s, one machine | Write p50 (ms) | Write p99: healthy; slow shard; other phases (ms) | Failed writes |
|---|---|---|---|
| Batches every 50 ms, cuts on their own timer | 61 to 69 | 166; 257; 174 to 245 | 13 `commit_unknown` |
| With the gathered cut and the three changes below | 49 to 60 | 114; 112; 91 to 125 | 0 |

Other work on the readers and brokers landed between these runs. With 1M documents and 700 queries/s, a batch took 6.4 ms in its shard
and 12.3 ms more until its cut (medians), and writes had a p50 of 52 ms and a p99 of 97 ms.

At light load the acknowledgment went from 13.6 to 11.5 to 12.1 ms: 5.0 ms in the shard, 4.9 ms in the sequencer, and the rest in HTTP. The 10 ms
target is missed on these machines.

## A slow shard

- **Choosing a shard.** A small batch used to wait for any unanswered batch for up to 150 ms. After that it went to any other shard, even one
  that had just taken seconds, so one slow phase had four separate episodes of late writes. A shard's estimated delay is now the age of its oldest unanswered
  batch plus the latency of its last late one, which decays over up to 60 s. The batch goes to the lowest estimate, or waits for it.
- **Proof of void.** A batch without a reply could not be moved if its shard had sequenced anything at all, such as another broker's
  batch. A probe now returns the member's applied index, which proves that the batch is in none of those ranges.
- **A slow fsync deposed the leader.** One request is in flight for each follower, with no heartbeat beside it, and Ratis steps down
  after 300 ms without a response. The appender now asks for the follower's status every 100 ms while it waits. I saw the step-down in a
  log during a cold start; no test injects a slow fsync.

The batch that meets a stopped shard still takes about 4 s, the commit deadline.

## The kernel's writeback stalls the log

With 1M documents and 1,800 queries/s, write p99 was 197 ms. A separate process that only called `fdatasync` stalled at the same
moments as the log, mostly about 5 s apart, which is the period of the kernel's writeback. Readers do not sync their copies of
segments, so the copies of a merge reach the disk in one burst. Writing four files of 100 MB beside that probe, on two machines:

| Writes | Longest `fdatasync` of the probe (ms) |
|---|---|
| One sync at the end | 184 to 232 |
| A sync every 4 MiB | 8 to 18 |
| A sync every 2 MiB | 4 to 13 |
| Deleting the files | 17 to 26 |

`HugePageOutputStream` now syncs every 4 MiB. In the second run below, uploads to the local object store used it too.

| 150 s at 1,800 queries/s, one machine | Probe stalls over 30 ms; longest | Write p50; p99; p99.9 (ms) | Refused queries |
|---|---|---|---|
| Before | 37; 263 ms | 62; 197; 526 | 1,607 |
| After | 9; 138 ms | 72; 155; 320 | 15,266 |

Both runs miss the gate. In the second, the brokers, log nodes, readers and load generator used 12 to 19% more CPU and an idle
write took 18% longer, so the machine was probably slower; other commits also landed in between. The pair does not show that
the syncs are free. They do slow the indexer when the machine is saturated: see the last table.

## Overload and floods

The first write limiter started to refuse after 1 s in which most commits took over 120 ms. On a machine with a shared disk it
refused 829 writes in one run, which cannot make a disk faster. It now needs 2 s, and always admits 512 writes. At 2,400 queries/s and 4,500 writes/s
even the first version never started: the median was 70 ms and the p99 241 ms.

Flood pacing exists to leave CPU for queries, so it now applies only while the broker serves about 20 queries a second or more.
Restoring an export of 1M documents, which fills one partition at a time, had taken 503 s on the shared 32-core machine and then took 35 s.

## Throughput

`benchmarks/ingest` inserts new documents in batches of 1,000 until backpressure limits it, with two replicas in each lane.

Its 500,000 texts repeat under new ids. A write is searchable when a hybrid search with its `min_ts` has answered, counted from
sending it. CPU covers all nodes from their first write until everything is flushed, so it includes JIT compilation.

| 8 cores, with the client | Batches in flight | Documents/s | Searchable p99 (s) | Final delta rows | Documents for each CPU-second |
|---|---|---|---|---|---|
| 8 partitions | 16 | 35,200 | 2.7 | 645,000 | |
| The next 30 s of that run | 8 | 44,400 | 1.2 | 357,000 | 4,756 |
| The same with the 4 MiB syncs | 8 | 44,500 | 1.7 | 1,359,000 | 4,445 |
| A collection of one partition, 15 s | 16 | 25,500 | 2.0 | 682,000 | 2,693 |

Of the CPU, keyword readers take 33%, vector readers 23%, the indexer 20%, the log and controller 15% and the brokers 10%. The
readers' backpressure sets the rate. The 100,000 documents/s of the target need 32 cores; on the shared machine at a load average of 60,
the command reached 55,000.

[write-tail-latency.md](write-tail-latency.md) replaces the fixed 6 ms, and [write-throughput.md](write-throughput.md) has the figures for 32 cores.
