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
