# Fault runs of releases 0.1.0 to 0.4.0

## On several machines

On 14 machines with TLS, 18 minutes of `verify` on commit `5a4e12e` with 42 faults, including power losses and network partitions,
covered 828,896 acknowledged writes and 166,524 answers with no violation of P1 to P7. Half of that time was beside a collection of
2.6 million documents, with a bulk load and an overload. No fault of one reader or indexer failed a request. The longest write gap
after a fault of one log node was 0.98 s; six reads timed out 8 s after one, as the bulk load ended.
**Readers with little data missed P8's rejoin time in 4 of 9 restarts.** With the large collection, a power loss of every node for 7 to 13 s
stopped writes for 25 s and reads for 38 s. [The journal](fault-testing.md) has the method and the bugs found.

## Gaps for each kind of fault

The goal for any single fault is a write gap under 1 s and no refused search. **The write gap met it in all 47 trials.
Searches did not: 16 trials had refusals**, nearly all `overloaded`. No answer was wrong. These trials ran on release 0.1.0;
[failures at scale](../docs/failures-at-scale.md) has later ones. On 0.4.0, the seven kills (`--fault '^kill/'`, on 8 cores of a shared
AMD EPYC machine) had write gaps of at most 623 ms, no refused search, and rejoins in 2.3 to 5.4 s.

```sh
benchmarks/faults --rate 700          # --fault REGEX selects faults; all of them take about 25 minutes
```

The default ten nodes and the load share one 8-core virtual machine, with 200,000 documents in four partitions. The load is
700 queries/s and 1,400 changes/s, never retried. That is 70% of 1,000, the highest rate that passed the latency, staleness and
correctness [gates](../docs/benchmarking.md#goodput) in 25 s trials; recall was not part of that choice. The verifier runs beside the
load, and checked 86,000 writes and 48,000 answers. The faults were split over four such machines.

A gap is the longest interval without any success; the slowest write also shows a stall of one log shard. The rejoin time runs
from the restart or resumption until a broker is ready, a reader serves all partitions, a log node has caught up in every Raft
group, or an indexer sends heartbeats. Each fault ran once on each target: the controller's leader, a shard's leader and the
log node that leads least; a reader of each lane. A row has the worst time and the sum of refusals. Damage hits half of a stopped node's files.

| Role | Fault | Write gap (ms) | Slowest write (ms) | Search gap (ms) | Refused searches | Rejoin (s) |
|---|---|---|---|---|---|---|
| | none, 20 s on each machine | 120 | 237 | 68 | 81, on one machine | |
| Log and controller | kill | 612 | 661 | 75 | 303 | 5.5 |
| | pause, 5 s | 596 | 679 | 75 | 277 | 0.1 |
| | pause, 65 s | 510 | 655 | 73 | 32 | 0.4 |
| | empty disk | 796 | 858 | 63 | 12 | 3.9 |
| | old disk | 525 | 591 | 86 | 1,306 | 6.4 |
| | corrupt files | 768 | 871 | 96 | 213 | 4.4 |
| | truncated files | 528 | 845 | 93 | 36 | 4.0 |
| Reader | kill | 70 | 127 | 68 | 139 | 4.0 |
| | pause, 5 s | 155 | 188 | 140 | 0 | 1.1 |
| | pause, 65 s | 155 | 372 | 63 | 0 | 2.2 |
| | empty disk | 61 | 126 | 82 | 0 | 4.3 |
| | old disk | 214 | 370 | 89 | 229 | 4.2 |
| | corrupt files | 55 | 134 | 68 | 39 | 4.4 |
| | truncated files | 140 | 370 | 122 | 28 | 5.3 |
| Indexer | kill | 72 | 171 | 38 | 0 | 1.4 |
| | pause, 5 s | 53 | 124 | 35 | 0 | 0.1 |
| | pause, 65 s* | 238 | 422 | 105 | 36 | 0.8 |
| | empty or old disk | 78 | 107 | 47 | 0 | 1.4 |
| | corrupt or truncated files | 164 | 259 | 50 | 0 | 1.3 |
| | wakes after it was replaced | 50 | 106 | 55 | 0 | 0.1 |
| Broker | kill | 101 | 127 | 43 | 0; 41 without a response | 3.1 |
| | pause, 5 s | 170 | 5,089 | 41 | 0; 42 without a response | 0.1 |
| | pause, 65 s* | 442 | 502 | 89 | 1; 50 without a response | 0.3 |
| Object store | outage, 40 s | 152 | 246 | 59 | 0 | 7.8, to a flush of every partition |
| Everything | kill and restart; not a single fault | 8,287 | 2,158 | 16,621 | 10,144; 5,102 without a response | 11.7 |

\* On a later build, in which a restarted node compiles at a low priority. On that build eight more kills and empty disks of
readers had no refusal, but one write took 1,089 ms.

Writes failed only with their broker (80 to 106 a trial) and in the restart of everything. After that restart, cold JVMs
refused part of the load for 30 s. On a slow 8-core machine, searches stopped for 55 and 57 s in two such restarts.
On one machine a restarting node takes cores from the others, which causes most of the
refusals; [the journal](failover-gaps.md) has the details. Network partitions, power loss, full disks and clock steps
need several machines, and are not in this table.
