# The sequencer

## Problem

One Raft group turns the committed positions of the log shards into timestamps. Every write waits for it, every staleness
proof depends on it, and each of its entries costs CPU in three processes. Writes and searches must resume within 2 s of
losing its leader, and timestamps must keep rising at real-time speed whatever the wall clocks do.

The figures below come from three controller processes and one client on loopback, 200 partitions, 256 MB heaps, 10 s a row.
The 32-core machine was shared (load average about 18) and the JVMs were under a minute old. CPU is the sum of the three
processes and includes JIT compilation, which was about 30% of it in a later run with per-thread accounting. They compare
options; they are not a benchmark.

## One entry is one cut

An entry carries all pending shard reports and commands, plus the clock reading, settings and random values that applying it
needs. One entry is in flight. A fresh cut is simply the next entry proposed after the request arrived, so there is no Raft read.

| Demand | Pacing | Cuts/s | Cores | p50 (ms) | p99 (ms) |
|---|---|---|---|---|---|
| One closed-loop client | none | 88 | 2.77 | 10.6 | 22.4 |
| One closed-loop client | token bucket | 50 | 1.87 | 20.0 | 23.9 |
| A request after each 50 ms pause | none | 17 | 0.79 | 9.0 | 19.8 |
| A request after each 50 ms pause | token bucket | 16 | 0.64 | 12.1 | 21.9 |
| Idle | 200 ms tick | 5 | 0.22 | | |

Without pacing the group spends whatever CPU its round trip allows, and a faster disk makes that worse. The bucket (10 tokens,
one every 20 ms) never delays light load, so the two middle rows differ only by noise, and it caps the cost of heavy load.
Throughput comes from batching: 100,000 collection creations took 3.8 s.

I expected a few milliseconds of CPU a cut. It was ten times that on these cold JVMs. The controller's own threads used
1.1 s of 20.8 s in the per-thread run; Ratis, gRPC and the JIT used nearly all the rest. The cut rate is the only large lever in this module.
The pacing has changed since: see [goodput.md](goodput.md) and [operation-latency.md](operation-latency.md).

## Following the leader

The first plan was one stream to the presumed leader, with a 500 ms silence timeout and a search over the members. I did not
build it. Silence cannot distinguish a paused leader from a slow commit, and each false alarm would resend the view to a
leader that is already overloaded.

Each node instead keeps a stream to every member and sends heartbeats on all of them. A member sends nothing until an entry of
its own commits; then it sends the full view. The client takes the sender with the highest term as the leader and resends its
unanswered requests. There is no detection delay, followers already have the node registry, and a deposed leader is harmless
because members send only committed state. The full view omits the collections that the client already has. Commands carry an
id, and the state remembers outcomes for as long as it accepts a retransmission (30 s).

| Fault of the leader, 100,000 collections | Time to the next fresh cut (ms) |
|---|---|
| SIGKILL | 547, 616, 925, 974, 3,593 |
| SIGSTOP | 665, 766, 863, 926, 1,040 |

The outlier reproduced. The logs showed its cause in the Raft layer: a leader that resumes from SIGSTOP steps down while holding
the server lock, and waits 5 s for an appender that needs this lock to report the newer term. Until then it cannot vote.

A subscriber that stops reading is disconnected after 4 MiB of backlog, and gets a full view when it reconnects.

## The clock

| Option | Why not |
|---|---|
| `max(previous + 1, wall clock)` | A step back stalls timestamps for a day, and retention with them. A step forward expires every cursor and voids pending writes. |
| Monotonic time only | After a night's shutdown, timestamps lag the epoch for good. |
| Slew towards the wall clock | At 1% a day's gap takes 100 days, and distorts every retention period meanwhile. |

Chosen: every member extrapolates the last committed timestamp with its monotonic clock. In the ten failovers above, the
timestamp advance was within 22 ms of the measured gap. The wall clock is read when the cluster is created, and after a
restart of *everything*: if it is over a minute ahead and no heartbeat shows a surviving process within 1.5 s, timestamps skip
to it. The skipped time does not count against snapshot retention, log retention or pins, so a wrong clock deletes nothing early.
It does expire cursors, whose expiry is a timestamp. Downtime under a minute is not skipped, so timestamps can lag by that much.

## What the tests found

`ControllerSimulationTest` runs the real member and client logic on an abstract Raft log, with elections, restarts, snapshots,
clock steps, stalled links and proposals that fail yet commit. 2,000 seeds take 13 s; 10,000 pass.

- **A livelock.** When an abandoned proposal committed, the leader started again and so abandoned its current proposal. I saw
  this on reading the code, and the simulation had passed all 2,000 seeds: commits were faster than the pacer, which broke the
  cycle. With slow disks added, seed 1 failed. A leader now ignores other entries until its own first one commits.
- **A fault of the model.** Seed 238 made the leader install a follower's snapshot, which Raft never does. The model was corrected.
- **Placement oscillated.** A lagging reader looked idle once its replicas had moved away, and got them back at once. It is now
  not a destination for rebalancing for six replica timeouts.

Nine planted bugs were each caught by seed 8 or earlier: no deduplication, ignored pins, immediate deletion, no attempt fencing,
wall-clock timestamps, truncation of unflushed log, garbage from a repeated edit, incomplete partition sets, and a field missing
from snapshots.
