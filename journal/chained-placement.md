# Chained placement

## Problem

A merger serves a range of consecutive partitions. The [planner](placement.md) ignored partition numbers, so with 200 readers a lane a
range of 20 partitions touched 40 of them. It could also give two readers the same partitions, and losing one then doubled the other's load.

We expected pairs everywhere. That was wrong for readers that register one by one: their placement was close to random, with only 3 pairs
among 200 readers and none among 32. The main gain is therefore the width of a range, and the worst loss improves only at 4 and 200 readers.

## Design

Each reader owns a **run** of consecutive partitions, and the runs of neighbours in different zones overlap (chained declustering). The
runs are replicated with the placement, so a new leader continues the same moves.

| Decision | Reason |
|---|---|
| A new chain is computed when a reader joins or is drained, or the replica count changes, never for weights alone | It shifts most runs. And a chain that followed the weights could undo the moves for balance forever. |
| It is computed without reader names, in 32 rotations, and readers are matched to runs by overlap | The result does not depend on the order of registration. Planning a lane of 200 readers then takes 5.4 ms of CPU time instead of 2.9. |
| With as many zones as replicas, each zone covers the ring once. Otherwise zones alternate along one ring. | Zone separation then holds for any reader counts. |
| A dead reader's run stays vacant, and the next new reader of its zone takes it | A replacement copies each lost replica twice, and nothing else. Above 1/8 vacant runs, the chain is computed again. |
| Weights within 20% of the mean count as the mean when runs are cut | Noise would otherwise decide how lengths are rounded. |
| Balancing runs once the runs are filled, and prefers near hosts | Two consecutive partitions of unequal weights cannot be balanced. Dividing a swap's gain by its distance narrowed the widest range from 32 to 26 readers. |
| A reader that holds its share loads another replica only while fewer than 10% of the partitions are loading | 40 readers in strided pairs, as an upgrade may find them, became a chain with 360 downloads, at most 32 at a time. No reader held more than 13 replicas for its share of 10. |

Not built: laying the zones end to end around the ring, which is simpler, but doubles some readers' load when one of three zones is lost.

## Results

The planner ran in `SimulatedLane`: 200 partitions whose sizes differ by ±5%, 2 replicas and 2 zones. Readers register in random order within
a minute, and a download takes 20 s. Each cell is before → after, from one seed. `ChainedPlacementTest` asserts bounds on the main rows.

| Readers a lane | 4 | 32 | 200 |
|---|---|---|---|
| Highest load after the worst loss of one reader, under optimal routing (mean before the loss = 1) | 1.96 → **1.33** | 1.03 → 1.12 | 2.00 → **1.01** |
| The same with 3 zones | 1.96 → 1.33 | 1.03 → 1.12 | 1.01 → 1.01 |
| Readers of the widest range of 20 partitions | 4 → **3** | 27 → **5** | 40 → **21** |
| Downloads completed at the start (400 are needed) | 498 → 500 | 501 → 501 | 546 → 450 |
| The same if a download takes 1 s | 596 → 600 | 1,276 → 1,529 | 1,579 → 1,899 |
| Downloads to repair a dead reader and then fill its replacement | 196 → 200 | 39 → 26 | 5 → 4 |
| Downloads for one more reader | 81 → 84 | 27 → 54 | 1 → 1 |
| Sizes from 100,000 to 1M rows: highest weight on a reader over the mean | 1.01 → 1.01 | 1.03 → 1.04 | 1.14 → 1.12 |
| The same: readers of the widest range | 4 → 3 | 27 → 6 | 39 → 26 |
| The same: load after the worst loss, counting calls | 2.30 → 1.33 | 1.03 → 1.12 | 1.15 → 2.00 |

Starting a successor and then draining a reader computes two chains: 111 downloads with 32 readers, and 4 with 200.

## Costs

- **A run inside another run is as bad as a pair.** Zones of unequal size always have one: with 17 and 16 readers the worst loss gives 1.82,
  against 1.16 before. Very unequal partitions with two on a reader do the same (last row), and so does a vacant run at 200 readers (1.99).
- **A chain spreads load only if routing shifts it along the ring.** Without that, each of two neighbours takes half of the lost reader's
  load. A random placement of 12 partitions a reader spreads it over about 12 peers with any routing.
- While a run of 13 partitions is vacant, its replicas are on 10 or more hosts, and its range touches 13 readers instead of 5.

## On real processes

A local cluster with 16 partitions grew from 2 to 8 keyword readers, lost one and got a replacement, all under `verify`, with no violation.
It had the same chain of 8 runs before the loss and after the replacement.

In an earlier run, two controllers were paused for 5 s before the loss, and the replacement had no partition when the run ended.
`PlacementPlannerTest` reproduced that symptom: a member took every reader's silence for a restart, even if the member itself had been paused or cut
off, and as the leader it then started no move for 3 minutes. The run on real processes was not repeated.

| Option | Result |
|---|---|
| Ignore silence, and count only a report without loaded replicas as a restart | Not chosen: the weights also lack the calls of a reader that was paused. |
| A new leader discards what it inferred from silence | Built. It covers a member that was cut off, but not one that still leads after its pause. |
| Silence counts only while heartbeats of other nodes arrive | Built. It covers a pause, but not a member that is cut off from only some nodes. |
