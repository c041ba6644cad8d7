# The whole API in one process

## Problem

The smallest cluster was seven JVMs, 30 s and 2.9 GB. The target for laptops and CI is one process, 5 s and 512 MB, with durable writes.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| An in-memory controller and log, as in `test-support` | Not durable, and a second implementation of commits, retention and erasure. |
| The seven nodes in one JVM | Each of the six Raft members takes a 34 MiB write buffer, and a write costs six fsyncs on one disk for no safety. |
| **Two ordinary nodes in one JVM, with Raft groups of one member** | Chosen. A node serves one lane, so the vector reader is the second node. |

The controller gives a log shard one member only if there is one controller and `initial_log_node_count` is 1, so no replicated cluster
can lose replicas by a setting. Two rules assumed peers. A member with a corrupt log moved it aside and started empty, which alone
would discard acknowledged writes; a sole member now stops. The status called every group without a spare member `degraded`, so
`wait-healthy` never returned.

Warm-ups and draining exist to let another replica serve meanwhile, so `dev` skips them.

## Memory

An empty process has 280 MB, of which the two Raft write buffers are 71 MB. The first options looked sufficient until an import of 100,000
documents of 100 words. Each row is one run on 2 cores of a Xeon VM with a load average of 45 to 90, so the CPU times are only a rough guide.
The rows also differ in `index_memory_mib`, from 32 to 96.

| Heap | Peak MB in the import | MB after it | CPU s | Note |
|---|---|---|---|---|
| Serial, up to 1 GiB | 1,480 | 1,476 | 42 | I had assumed that `MaxHeapFreeRatio` bounds growth. The old generation grows to `-Xmx` before its first full collection. |
| Serial, up to 256 MiB | 655 | 632 | 45 | `OutOfMemoryError` under six concurrent writes of up to 15 MB |
| The same, with `MALLOC_ARENA_MAX=2` and 32 MiB for the index | 602 | 595 | 52 | |
| That, with C2 only for the kernels | 583 | 575 | 50 | Too little gain for a directives file |
| G1, up to 1 GiB, with `GCTimeRatio=2` | 822 | 615 | 65 | |
| Parallel, up to 1 GiB, with `GCTimeRatio=4` | 1,470 | 923 | 87 | |
| **Serial, up to 1 GiB, with `OldGenerationLimiter`** | 608 | 501 | 81 | Survives the six writes. In this run even the start took 1.6 times the usual CPU time. |

The target of 512 MB thus holds for small collections, but not at the peak of an import. A start took 3.6 s at a load average of 25, 4.5 to 5.6 s
at 90, and 9 s in the worst minutes. No run had a quiet machine. A class-data archive was not tried, because it cannot help the first start, which CI has.

## A corrupt entry in the open segment

A sole member cannot tell a corrupt entry in its open segment from a torn one, and truncated it. With one flipped bit, searches were refused, and
new writes were acknowledged once the shard had passed its old end. The member now refuses to start, and changes no file, if its readable log ends below
the controller's sequenced index (`DevCommandTest`). The check precedes the start, because an election appends an entry that could hide the gap.
The controller's own log has no such second record, and its corruption was not tested.
