# Slow requests around a node's rejoin (not reproduced)

**Found by** runs on several machines, once each: six reads [timed out](../fault-testing.md) 8 s after a log node's power loss, as a bulk load
ended (K63), and one write [took 1,089 ms](../failover-gaps.md) while a vector reader with an empty disk rejoined (K65).

**What was tried.** Eight processes on three cores, with 100,000 documents and about 30 writes and 25 hybrid searches a second.

| Case | Trials | Failed requests | Slowest write | Slowest search |
|---|---|---|---|---|
| A Raft leader is cut off and killed during a bulk load, and restarts after 3 s; the load ends after 8 s | 4 | 0 | 591 ms, at the failover | 187 ms |
| A vector reader restarts with an empty disk | 4 | 0 | 113 ms | 89 ms |

K63 had 26 times as many documents, and K65 about 28 times as many searches, so this rules out neither.

**Possible causes, from the code; none is confirmed.** For K63, the end of a bulk load starts the postponed merges of runs on every
replica at once. For K65, write credits follow the fastest responsive replica, so they follow one that is replaying the log while its peer is
briefly silent. An election on that run's shared cores would also take about that long.

There is no test, because no known input shows either.
