# Gaps during failover

The goal is a write gap under 1 s and no refused search for any single fault, at 70% of goodput.
[The guarantees](../docs/guarantees.md#gaps-for-each-kind-of-fault) have the method and the final table. All figures here
are from 8-core virtual machines that run the ten nodes and the load, with 200,000 documents and 700 queries/s.

## What to measure

"The longest interval without an acknowledgment" flatters a log with two shards: after the leader of one shard was killed,
it was 55 ms while some writes waited 564 ms. The benchmark therefore also reports the slowest successful request, and that
is the figure to hold against the goal.

## Election timeout

With timeouts of 300 to 500 ms the first guess was a gap of about 450 ms. It was 500 to 900. A Ratis follower sleeps for a
whole timeout and only then checks whether that much has passed since the last message, so it takes up to two timeouts to
notice a failed leader. Kills and pauses of leaders, 12 trials in each row:

| Timeout (ms) | Machine | Slowest write: median, maximum (ms) | Trials above 1 s | Idle cluster (cores) |
|---|---|---|---|---|
| 300 to 500 | A | 672, 1,349 | 2 | 0.48 |
| **200 to 300** | A | 542, 812 | 0 | 0.47 |
| **200 to 300** | B | 528, 644 | 0 | 0.40, against 0.42 with 300 to 500 |
| 150 to 250 | B | 476, 639 | 0 | not measured |

200 to 300 ms is chosen. The next step gains 50 ms, and a leader also steps down after one maximum timeout without a
majority, which a busy two-core machine reaches sooner. The expected cost, more heartbeats on an idle cluster, was below the
noise of one 20 s window. A watchdog of our own was not built: the only public way to start an election skips the pre-vote,
so one paused follower could depose a healthy leader.

## A paused broker

The client excluded a broker only after a request had timed out, and for 1 s. A paused broker therefore kept getting half of
the traffic. Now 100 ms without any response while requests are pending excludes it, and after a failure it gets one request
at a time. In a 5 s pause 42 searches and 104 writes failed, out of about 3,500 and 6,500. (The run before the change had
12,800 failures, but its pause lasted about 35 s, because the benchmark's own status call hung on the paused broker.)

Picking the broker with the fewest pending requests was written first and discarded unmeasured: a broker that refuses at
once would attract all traffic, retries included.

## Refusals come from the restart, not from the outage

Recording the second of each failure showed that a dead reader costs almost nothing. The `overloaded` refusals start when
its JVM starts again, and before it serves: replay and compilation take cores from the other nodes of the same machine, and
the brokers' admission control then sheds load.

The first guess was that the cold reader gets too much traffic. A 30 s ramp of its share, tried alone, was inconclusive. Refused
searches in four reader kills:

| Machine | Without the ramp | With it |
|---|---|---|
| C | 7,408 | 3,769 |
| D | 5,092 | 12,834 |

Both machines also refused searches without any fault, so 700 queries/s was too close to their limit on that build. The
product has since gained a ramp, and runs replay and a restarted node's compiler at a low priority.

## Damaged files

Flipping a bit in, or truncating, half of a stopped node's files never produced a wrong answer or a node that stayed down.
Damage to a segment file that is already mapped is not detected until the next start; nothing scrubs open files.

## What is still missed

- 16 of 47 single faults had refused searches, at most 843 in a trial. One of four machines also refused 81 with no fault, so
  admission control reacts to a hiccup of under a second at 70% load. With the low-priority compiler, eight reader restarts had
  no refusal; restarts of log nodes were not measured again.
- One write took 1,089 ms while a vector reader with an empty disk rejoined. The cause was not found.
- After a restart of everything under full load, writes resume after 8 s, but the first search succeeds after 17 s, probably because cold
  readers miss the 1 s timeout of every query that is admitted.
- Two searches got `unavailable` in 65 s pauses, one of the indexer and one of a broker, and their messages were not recorded. The
  benchmark now prints the first message for each code. Six more pauses of the indexer did not repeat it; one had 122 `overloaded`.
