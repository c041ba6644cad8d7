# Replacing a late or lost merger

## Problem

A simulation at the target's width showed two faults. Every wide query waits for every merger, and one merger's pause raised the silence timeout of all from
60 to 260 ms for 2 s. And a lost broker's range went whole to the next name, so the loss of a zone with adjacent names put all of its ranges on one broker.

## Decisions

**The timeout follows the median lateness of the mergers,** not the largest. The extension exists for saturation, in which all are late. Removing it would
replace mergers when that costs most. A timeout for each merger would wait longest for the one that pauses most often. Neither was built.

**A range has four slices, and rendezvous hashing gives each slice of an unusable broker its own merger.** Hashing whole ranges would still double one broker's load after
one loss. Hashing single partitions would give most readers two mergers, and so two batches. Assigning slices in turn would be more even, but brokers
that disagree about one peer would then disagree about every slice.

## Measurements

`QueryTreeTrafficTest`: the real classes in virtual time, with 10 brokers and 400 readers. The latencies are for seeds 1 to 3. Both changes were applied together.

| Case | Before | After |
|---|---|---|
| Five mergers pause for 200 ms, 300 ms apart: slowest of 50 reads (ms) | 202, 202, 202 | 63, 63, 63 |
| Those above 150 ms | 14, 15, 15 | 0, 0, 0 |
| Readers of the busiest broker after one loss, relative to before it | 1.95 | 1.29 |
| After the loss of three adjacent brokers | 3.86 | 1.86 |

My first measure of load, the readers' messages to a broker, showed 1.0 after one loss even before the change. At a low query rate most messages carry progress, which has a fixed budget.

## Open

A pause still costs 60 ms of each query that meets it. Fewer mergers, and an early hedge of a round's last answers, are untried. Nothing here ran on real processes near saturation.
