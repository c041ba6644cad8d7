# The placement waits for readers that start or fail together

## Problem

The planner acted every 500 ms on the readers that were alive at that moment. In a simulation of the target cluster, the first reader
got all 200 partitions, and every later one caused a new chain. Each placement went whole to about 450 nodes, and each assignment starts
a download that a later placement cancels.

## Decision

- **A wave of arrivals** ends after a quiet time of 20 ms for each partition plus the wave's duration so far, at most `replica_timeout`.
  That starts at 160 ms for 8 partitions and at 4 s for 200. A lane gets its first placement when its wave has ended.
  That first wave's quiet time has another second for each 10M rows. Without it, the first of four readers downloaded all four partitions of 15M, and filled 23 of its 24 GB.
- **An outage** begins when at least 4 readers and over an eighth of the chain's are absent. It ends when enough readers are alive and
  their wave has ended, or after 30 replica timeouts. Meanwhile the chain stays, and a dead replica is replaced only if its partition
  has no other and no wave is in progress. Readers are caches, so the wait risks availability and no data.
- **A download has no time limit while it progresses.** The reader already measures that, and now reports it in `loading_partitions`.

## Results

`MassPlacementTest`: the real planner and registry in virtual time, with one lane of 200 readers and 400 replicas. Counts are new assignments.

| Case | Rule | Before | After |
|---|---|--:|--:|
| Start at random times within a minute, 3 seeds | Wave | 4,883; 5,104; 4,238 | 400 each |
| Its placements; most partitions on one reader | | 134 to 144; 200 | 1; 2 |
| Restart of all readers within a minute | Outage and wave | 2,574 | 0 |
| A random half is cut off for 15 s, 3 seeds | Outage | 213; 216; 225 | 41; 45; 48, none with a live peer |
| A zone is lost, and new readers start after 30 s | Outage | 400 | 200 |
| Downloads take 600 s | Progress | 800 | 400 |

## Options

| Option | Result |
|---|---|
| Make every new reader wait for the end of its wave, with 10 ms a partition | Worse than before for 32 readers 2 s apart: 761 downloads, where the test allows 600. The first few were placed alone, and finished loading everything while the others waited. |
| Make new readers wait unless a replica is loading | In a serving lane that gains a reader every 500 ms, none of them was used until 10 s after the last. |
| A setting for the expected number of readers | Not built. It is exact for the first start, but its default would be wrong, and it says nothing about a restart. |
| A fixed quiet time | Not built. One that suits 200 readers would add seconds to each start of a laptop's cluster. |

**A surprise.** With one placement, the chain always starts at partition 0. For 32 readers in 3 zones it then no longer returned to its
shape after a reader was replaced: the survivors' extra replicas made the rebalancer move some of their own, and nothing moves those back.
The earlier rotation had hidden this. A vacant run's replicas now do not count as a reason to move a host's own.

## What remains

- A reader that precedes all others by more than the quiet time is placed alone, and the rest follows as before: 4,891 assignments,
  of which 443 finish their download. Adding many readers to a serving lane also plans a chain in each round.
- A replica that replays the log for over 300 s still gets a replacement.
