# 3 billion documents on 400 readers

## Questions that need many machines

1. Can a machine of 2 cores, 8 GiB and 24 GB of disk build a partition of 15M documents through S3, and at what rate does a MinIO machine move it?
   Do readers of that size then answer 300 queries/s within 150 ms, over a network? Four partitions on 8 readers answer this.
2. With four partitions, each must find a quarter of the collection's hits, and the vector lane scans far more than with 200. What does a search cost
   once the rule extrapolates, from 13 partitions, and what is the goodput then? A tenth of the target answers this: 20 partitions on 40 readers.
3. Two cores are too few. Do vector readers of 8 cores and keyword readers of 4 hold 300 queries/s on the same partitions, as the fitted costs predict?

## Runs

| Run | Core-hours held | Result |
|---|--:|---|
| 60M documents, 4 partitions, 8 readers | 32 | The load took 870 s. About 135 queries/s were answered at most, and p99 was 249 ms at 110. It found both bugs below. |
| The same, with a rule patched to assume 200 partitions and a window of 10 | | **Invalid.** It was slower still. The window probably exceeded the rule's 7 leading hits, which selects its deepest margin. |
| 300M, 20 partitions, readers of 2 cores, then of 4 and 8 | about 220 | [docs/scaling.md](../docs/scaling.md#full-partitions) |

Trials that the manual omits, as queries/s at changes/s: p50; p99 in ms.

| Readers | Trials |
|---|---|
| 2 cores, cold, with `verify`, at 5,000 | 30: 257; 798. 60: 242; 988. 100: 3% failed. 150: 20%. 200: 32%. |
| 2 cores, later, two changes a query | 20: 92; 196. 80: 146; 356. |
| 4 and 8 cores | 30 at 1,000: 79; 175. 100 at 5,000: 114; 251. 200 at 5,000: 85; 177. |

## Decision

**The run with 3 billion documents was not started.** It would have taken about 620 core-hours (calculated), and a tenth of it missed the latency gate at every rate.

- **I had overlooked the `min_ts` queries.** At 50,000 changes/s they add 467 hybrid queries/s, so a goodput of 300 needs 770 searches/s on each reader. At 8.2 core-ms that is
  6.5 cores of a vector reader. Two cores cannot carry even the writes' own queries, unless 200 partitions make a search half as expensive.
- **A lone vector search costs 8 core-ms,** where `benchmarks/partition` gives 1.1 to 2.4 in batches of 128 with 200 partitions. The scan of the codes was 65% of the profile.
  Memory bandwidth is my guess. I expected 20 partitions to be much cheaper than 4, which took about 11.
- **More cores did not bring p99 under 150 ms,** and it was lower at 500 queries/s than at 300 or 100. So load is not the cause. Withheld CPU time is the suspect; it was not isolated.
- **The write p99** was 84 ms at 1,000 changes/s in the smallest cluster, and 108 to 156 ms at 5,000 with the larger readers. A write waits up to 50 ms for its batch, and the append and the
  cut took 19 ms together in the first, and 40 to 70 in wider clusters. Nothing was changed.

## Findings

| Finding | Action |
|---|---|
| [One patch made an indexer download 28 GB](bugs/patch-downloads-other-collections.md) | Fixed |
| The first reader downloaded every partition | [Fixed](placement-waits-for-readers.md). Waiting as long after an outage delayed a lost zone's replacement, which an existing test showed. |
| [Loads ended at a cluster's start](bugs/load-ends-at-cluster-start.md) | Fixed in the script |
| A MinIO core moves about 35 MB/s in and 50 out, mostly in the tunnel | 3 billion documents need about 112 machines of 2 cores (calculated). 16 is the most that ran. |
| A PUT of a few bytes timed out while readers saturated the store | None |
| `wait-healthy` waits for destroyed nodes until they are drained | As documented. The script's replay then starts at its timeout. |
| `verify` takes minutes to give its verdict after a replay | I stopped it in four replays, which therefore have none. |
| `verify` rejected one highlight | [Open](bugs.md#leads) |

## The answer check on many machines

Each worker generates every Nth part of the versions. The statistics, and then each answer's best 110 versions, are merged along a binary tree of objects in the store. Sending
all candidates to one machine would take 400 times their size. Sending only scores first fails on canned replies, whose scores tie.

635 answers on 300M documents took 273 s on 40 machines. Shares are equal, so the slowest machine decides.
