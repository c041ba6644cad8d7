# Sending cuts to 400 readers

## Problem

Every node has a stream to every controller, but only the leader sent cuts: 25 a second to 440 nodes. In the [400-reader run](scaling.md)
its machine used 1.9 cores, mostly outside the JVM. It holds the member's lock while it sends, so shard reports wait.

## Options

| Option | Verdict |
|---|---|
| Only followers send to readers | Not built. A paused or cut-off follower stops its readers' views, so it needs a timeout, which must exceed the 400 ms between idle cuts. |
| Mergers forward cuts | Not built. A reader's update also has its own manifests, and a reader would depend on a broker. |
| **A follower sends each cut, and the leader sends the same cuts in one message every 250 ms** | A client already takes each cut from whichever member sends it first. A failed follower delays a cut until the leader's next batch, without any timeout. |

With each heartbeat, a reader keeps its follower if that is at most one cut behind its view, and otherwise selects another. The leader batches
only while the reader reports a follower that is caught up, and it announces each commit to the followers at once. Replies, and so the proofs of
freshness, still come from the leader. Up to 32 readers, and for a node with any other role, nothing changes.

## Results

`CutDistributionBenchmark`, in the controller's tests: three controller processes, 400 real controller clients without data in one more process,
plaintext loopback, and 25 empty cuts a second. The 32-core machine had a load average of 31 to 40 from other work. Ranges are over six trials
of 10 s in two runs; each kill ran once. A reader's delay is measured from the cut's first arrival at any client.

| | Leader alone | With followers |
|---|---|---|
| Leader's CPU, cores | 0.52 (0.49 to 0.57) | **0.34** (0.28 to 0.37) |
| Each follower | 0.19 | 0.34 |
| All three | 0.89 | 1.01 |
| Reader's delay, p50 (ms) | 2.1 to 2.8 | 2.8 to 4.7 |
| Reader's delay, p99 (ms) | 7.7 to 9.9 | 7.9 to 12.6 |
| Longest delay after killing a follower (ms) | 31 | 274 |
| Cuts a second in the 5 s after killing the leader | 23.0 | 22.5 |

The leader saves a third, and the three members are now equally busy. The gain is smaller than the sevenfold drop in its messages, because
0.19 cores of each member go to Raft and to 400 heartbeats a second, and because the leader still serializes every cut for every reader.

## Costs and open points

- A cut reaches a reader about 1 ms later on loopback; on a network, add a one-way delay.
- A batch leaves with a cut, not on a timer. If a follower fails just as writes stop, the last cut waits for the next idle cut, up to 400 ms.
- A follower that is steadily late by less than the batch interval is only sometimes replaced.
- After a follower restarts, its readers stay on the other one.
- Write latency on real machines, the original symptom, was not measured again.
