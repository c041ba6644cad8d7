# A node's JVM options

## Problem

`cluster up` tuned its nodes, but `bin/tidemark node` used the JVM's defaults, so production differed from what we measured. A one-core reader with
4 GiB ran on a 160 MB heap with two collector threads, and paused for 25 to 48 ms. A whole-corpus query waits for the slowest of all readers.

## One definition

`JvmOptions` now derives the options from the roles, cores and memory. The launcher runs it in a small JVM first, which took 0.13 s and sees container
limits as the node will. The same rules in Bash would have needed their own cgroup parsing, and tests that start a cluster from Java could not use them.

## Collector

Four readers, each pinned to one core of an 8-core VM; 500,000 `whole-corpus` documents, 600 queries/s, TLS, a heap of 512 to 975 MiB, and the lanes
before their rewrite. One window of 29 s for each row, 53 s after the readers' start, so the compilers were still active. Ranges cover a lane's two readers.

| Option | Reader CPU | Keyword pauses: median; longest (ms) | Vector pauses (ms) | Query p99 (ms) |
|---|---|---|---|---:|
| **G1, 8 MiB regions, tenuring threshold 2** | 35 to 37% | 4 to 9; 78 | 5; 42 | 97 |
| The same without compact object headers | 35 to 39% | 6 to 7; 84 | 4 to 6; 20 | 124 |
| G1, a pre-touched 64 MiB young generation, threshold 1 | 39 to 45% | 4 to 5; 89 | 3 to 4; 16 | 182 |
| Serial, 64 MiB young generation, threshold 1 | 38 to 41% | 16 to 21; 52 | 2; 31 | 79 |
| ZGC | 40 to 45% | 0; 17 | 0; 14 | 168 |

The p99 is noise at this length. G1 stays: ZGC costs about a fifth more CPU, and Serial's full collections grow with the live heap. Compact headers were already
on, and show no gain in CPU here; their saving of heap was not measured. **The thread counts for 2, 8 and 32 cores are reasoned, not measured.**

## Long pauses are page faults

A restarted local cluster paused for 100 to 300 ms when its readers first sealed a head, both replicas at the same moment. These are the safepoints of all ten nodes
in the first 15 s of traffic, at 850 queries/s, one run each:

| Option | Sum (s) | Longest three (ms) |
|---|---:|---|
| Default, two runs | 6.3; 3.0 | 308, 253, 147; 126, 105, 99 |
| No heap trimming | 4.2 | 156, 123, 118 |
| No transparent huge pages | 2.3 | 107, 89, 73 |
| ZGC | 0.7 | 182, 168, 81 |
| 640 MiB with `AlwaysPreTouch`, large regions and threshold 2 in every node | 1.2 | **464**, 45, 42 |

Five of six later runs of the last row summed to 0.4 to 0.8 s; the sixth, with a merge backlog, to 7.6 s. The row changes size and pre-touching together, and I did not separate them.
`HeapTrimmer` does not cause the pauses, and [saves memory](warm-start.md#memory), so it stays.

I overlooked the 464 ms until a log node paused for 508 ms while its heap grew from 896 to 1,076 MiB: `AlwaysPreTouch` touches every expansion inside the pause.
A fixed heap would avoid that, but makes a quarter of the memory resident in each node, even if several share a machine. `HeapPreToucher` instead populates only the initial heap, with
`madvise` on a background thread.
