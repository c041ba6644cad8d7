# Placing replicas

## Problem

The controller assigns 200 partitions to hundreds of readers that register one by one, fail, and are drained. A move costs a
download, so the plan must settle, and no partition may lose a serving replica to a move.

## The first planner, and why it was replaced

It balanced partition counts, and inferred moves from the placement: a partition with one replica too many was moving, and its
most loaded host was the source. Reading it with 400 readers in mind showed two faults.

- The first reader to register was assigned every partition, and a move began only from a replica that had caught up. On a
  cluster that already holds data, that reader would have had to download all of it first.
- Once partitions have different weights, the most loaded host can be the move's own destination, so a move can undo itself.

## Choices

| Decision | Reason |
|---|---|
| The source of a move is marked in the placement (`leaving_partitions`) | A new leader continues the same move. Draining a node is the same mark on all its replicas. If the destination dies, the mark is removed. |
| A replica that is still loading moves at once | It serves nobody. Readers that register in any order end with their share and download little else. |
| Weight = half size, half call rate, each relative to the mean | Size bounds memory and scan time; calls bound CPU. Each partition gets a base of 50,000 rows and 50 calls/s, so a small or idle cluster balances by count. |
| Call rates are sampled (1 in 16) and averaged over a minute | They ride on the heartbeat, and a burst moves nothing. |
| A move needs a gain of 0.15 times the square root of the mean load | Noise in the weights adds up on a host in that way. |
| Swaps, when no single move helps | With two partitions a reader, moving one always overshoots. Only the busiest host is considered, because it bounds the goodput. |
| At most four loading replicas on a host, for balance | A new reader starts to serve after four downloads. Repairs are not limited. |
| Indexers balance by count | A move aborts the indexer's work on the partition. |
| Replica counts, shard count and drained names are controller state, changed through the API | A setting would need a restart of three controllers, which could disagree meanwhile. |

Which partitions share a reader is the subject of [chained-placement.md](chained-placement.md).

The planner does not know how fast a machine is. Brokers make up for part of that by preferring the replica that answers
sooner; see [scaling.md](scaling.md).

## Manifests

Every node used to receive every changed manifest, whole. Now a reader receives those of its partitions, a controller or log
node none, and a segment that the receiver already has is sent as its name. What a node receives depends only on the node and
the cut, so it can still take consecutive updates from different members. The simulation starts readers during its faults and
checks each one's view against the committed state. A node of release 0.1 does not set `accepts_manifest_differences` and
gets whole manifests, which allows a rolling upgrade.
