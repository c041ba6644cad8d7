# The idle cluster, and the log's fixed cost

## Problem

The three log and controller nodes took 0.55 cores at almost any write rate, against a budget of 0.4 at 9,000 changes/s. An idle cluster was to
take a third of the CPU of 0.5.0. **Both targets are missed:** the figures are now 0.49 cores, and two thirds.

All runs shared a 32-core Xeon VM at load averages of 20 to 150. Old and new ran at the same time, and ranges are over windows of one run.

## Where it goes

An idle 0.5.0 has 2,100 to 2,400 context switches a second, of about 0.12 ms each. In its first minutes, the JIT compilers add up to 0.16 cores.

| Each idle second, counted from the code: 3 Raft groups, 10 nodes | 0.5.0 | Now |
|---|--:|--:|
| Heartbeats with a reply, 8 wake-ups each | about 55 | about 9 |
| Heartbeats without a reply | 0 | about 50 |
| Followers' unary probes of their leader | 60 | 15 |
| Wake-ups for leadership checks and their disk queries | 180 | 48 |
| Rewrites of `last-cut`; checks by `DiskMonitor` | 100; 80 | 25; 8 |
| Empty cuts, each with 3 fsyncs, 10 deliveries and 10 pings | 2.5 | 2.5 |
| Timers inside Ratis | about 160 | about 160 |

Under load, each of the 20 rounds a second has 3 Raft commits: 9 fsyncs, 6 appends with replies, 2 shard reports, 10 pages and 10 copies of the cut.
2,000 changes/s on 200 partitions cost 0.37 to 0.46 cores, and 9,000 on two cost 0.49 to 0.54. The profile is flat: gRPC takes 30%, and the CRC of Ratis 7%.

An acknowledgment takes 35 ms (p50): 25 waiting for the batch, 6 in the shard and 3.5 for the cut. With no idle core, the p99 of each of the last two rose
from about 13 ms to 40 to 85. Nothing here changed that measurably.

## Changes

1. One thread checks all groups. A follower probes its leader 400 ms after the last reply, so it reports a leader that accepts no call after 400 to 800 ms
   instead of 500 to 600. A leader with a low disk steps down up to 0.8 s later.
2. An idle leader repeats its last heartbeat without a reply, and asks for one each second. If it is cut off, it steps down up to 1 s later, which no election or proof waits for.
3. Raft notifies a controller of its leadership. `last-cut` follows the cuts, and a disk with 2 GiB to spare is checked once a second.
4. A cut no longer searches all manifests for damage (1% of the profile at 200 partitions) or rebuilds each written collection's ranges (6% on `tenants`).

They were timed only together.

| | Before | After |
|---|---|---|
| Idle cluster after 10 minutes, cores; before is 0.5.0 | 0.285, 0.292, 0.305 | 0.190, 0.206, 0.190 |
| Its log nodes | 0.206, 0.202, 0.211 | 0.120, 0.120, 0.124 |
| Log nodes at 9,000 changes/s, C1 only, cores | 0.560, 0.505, 0.533, 0.550 | 0.529, 0.448, 0.480, 0.488 |
| From SIGSTOP of an idle leader to the next leader: median and maximum of about 32, two runs (ms) | 358, 796; 355, 727 | 393, 642; 351, 628 |
| `bench faults` at 5 queries/s, 12 kills and pauses of leaders: slowest write, median and maximum (ms) | 448, 1,408 | 605, 1,370 |

The last row's median is worse. Its new build lost the controller's leader and a shard's together in 7 trials, against 4, and had a split vote. No request failed.

## What lost

| Option | Result |
|---|---|
| All brokers use one shard in a round, and its leader replicates their batches together ("Try one Raft round for all brokers' batches") | 0.478, 0.411, 0.436 and 0.458 cores beside the third row. I had expected twice that gain. It is 0.5% of 8 cores, for another timer and all of a round's bytes on one leader. |
| C2 | 2.2 cores in the first 10 s, and level with C1 after 70 s. |
| C2 for the CRC alone, by a compiler directive | 0.54 to 0.59 cores against 0.48 to 0.54. |
| The serial collector, with more inlining in C1 | 0.45 to 0.50 against 0.48 to 0.54. Its full collections were not measured, so it was not adopted. |
| Fewer idle cuts, with freshness proved by a heartbeat round | Not built. Commit deadlines, `LeaderRelay` and the detection of lag all rely on a cut every 400 ms. I estimate these cuts at two fifths of the remaining idle CPU. |
| No heartbeats in an idle group | Not built. Ratis has no public way to suspend an election timer. |

## At the target

`LogCostBenchmark`, in the tests of `server`, ran 40 writers, 400 readers, 200 partitions and 50,000 changes/s of 500 bytes over plaintext loopback, with
2 shards and C2. In the last two windows of one run of 80 s, the three nodes took **2.6 and 2.4 cores** together, and that was still falling. The p99 was 126 to 132 ms
for an acknowledgment and 176 to 185 ms for a delivery. Slicing entries took 9% of the CPU.

The cold nodes did not keep up: most writes failed in the first 40 s, at up to 9 cores. Lagging readers missed the entry cache (100 MB with these 1.6 GB heaps), and
loading entries again took 22% of the CPU during the recovery. [log-catch-up.md](log-catch-up.md) has the fix.
