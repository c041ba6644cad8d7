# Write credits

## Problem

Six mechanisms could each hold a write. They were switches with 200 ms of feedback delay, so an import alternated between a full stop and
seconds of lag. Only a collection of one partition was paced for the sake of searches, and `WriteLimiter` had latency constants of 80 and
120 ms.

| Mechanism of release 0.3.0 | Now |
|---|---|
| `FloodPacer`, its slow start, `QueryActivity`, `WriteLimiter`, the `flooded` flags of partitions and collections | Credits |
| A flooded partition's own subscription, and the detection of a dominant partition | Deleted: a paced flood causes no lag to isolate |
| `max_delta_row_count`, `DiskSpaceGate` | Kept: they are documented limits |
| `DeferralPolicy`, `BulkLoadDetector` | Kept, with the gains below |
| `CollectionExecutors` | Kept: it bounds the heap. Not measured again |

[background-budget.md](background-budget.md) lists the others.

## Design

**The limit follows progress.** A write holds its bytes in each partition from admission until the fastest replica of each lane has applied it.
A broker's limit is a small base plus what returned in the last 500 ms. By Little's law the delay then settles near 500 ms, whatever the
readers' speed. It needs no message, because brokers already know the applied timestamps. I rejected a fixed window, which is seconds of work
for a slow reader with ten brokers and too little for a fast one, and explicit grants, which need a reader to know each broker's demand.

- **Fairness is max-min.** Another flow counts only up to what the asking flow would hold. A limit for each collection alone would let an import of
  thousands of small tenants pass without any backpressure. A collection's requests of 64 KiB or more are a flow of their own, so its live edits
  pass its import.
- **A lane that is silent, or has applied nothing for 2 s, is ignored.** Its reads are refused anyway.
- **A patch counts with its document's attributes, but not its text,** which the broker does not know. The reader's backlog covers that error.

**Readers pace bulk writes with a virtual queue.** A limit alone keeps the readers saturated, 500 ms behind. So a reader computes when it would
have applied each request with only a share of its time, and keeps the credits of bulk requests until then. The queue stands at the brokers, and the
reader stays current. With L searches running on average, the share is 1 − 2L, at least 1/16, and at most 1/4 while another collection is read.
Small writes are never paced, since that would cap the goodput.

## Measurements

8-core AMD EPYC VMs, whose speeds differ; compare only within a table.

**Import.** `benchmarks/ingest --parallelism 16` with 15 s trials, alternating. The builds differ only in this change, the background budget and
code that an import does not run.

| | Pacers | Credits |
|---|---|---|
| Documents/s | 49,000; 48,300; 44,300 | 47,600; 45,300; 52,300 |
| Documents for each CPU-second | 4,600; 4,219; 4,007 | 4,534; 4,247; 4,554 |
| Searchable p99, s | 3.3; 3.4; 3.3 | 2.6; 2.2; 1.9 |
| The same in the cold first 10 s | 6.2; 7.4; 6.6 | 2.9; 3.1; 2.8 |

**A neighbour's searches,** 100 a second, beside eight importing clients: `benchmarks/fairness --flood none,import` on 6 cores, with 12 s trials.
The rows are from three VMs and from builds with other changes too.

| Design | Neighbour's p99, ms | Import, share of its unloaded rate |
|---|---|---|
| One delay for all bulk requests; share 1 − 2L | 464; 536 | 88%; 98% |
| The same with a fixed share of 1/4 | 192; 197 | 50%; 81% |
| Requests leave one by one; (1 − 2L) / 3 | 152; 146 | 66%; 73% |
| (1 − 2L) / 5 | 79 | 53% |
| (1 − 2L) / 2, partitions applied on one thread | 104 | 69% |
| (1 − 2L) / 4 | 91; 100; 90 | 52%; 42%; 56% |
| **The smaller of 1 − 2L and 1/4** | 132; 72; 109 | 46%; 57%; 49% |
| The same with one-core readers, and 2 cores for all other nodes | 204 | 54% |

The idle p99 was 7 to 11 ms in the chosen row, so twice the idle p99 is far away. The tail has the size of the readers' and brokers' garbage
collection pauses, 50 to 150 ms, in which the collector's threads wait twice as long as they run. Applying on one thread looks better, but has one run.

**What is kept,** each switched off in three alternating runs:

| | With | Without |
|---|---|---|
| `BulkLoadDetector`: imported documents for each CPU-second | 2,071; 2,012; 1,959 | 1,710; 1,996; 1,871 |
| The same: keyword readers' CPU-seconds | 73; 69; 80 | 81; 88; 83 |
| `DeferralPolicy`: a neighbour's refused `min_ts` reads while 40 collections each patch a 900 KB document | 0 of 52; 1 of 57; 0 of 58 | 6 of 7; 5 of 7; 5 of 7 |

The detector's gain is small, and the indexer was throttled by mistake in those runs.

## What failed

- **A target of 250 ms** imported 31,000 and 37,000 documents/s where 500 ms gave 38,000 to 43,000, in single runs. The delay includes the commit.
- **The same base for bulk and small writes** overshot to 1.1 s of lag with ten simulated brokers. Bulk writes now start from two requests.
- **L does not show a saturated machine.** Search threads waited ten times as long as they ran, much of it before a search began. That is
  why reads of another collection cap the share.
- **The import's own probe throttled it.** At most ten searches a second cost 40%: 25,300 and 27,000 documents/s against 41,400 and 48,800. I
  suspected the smaller base; switching the queue off restored 42,300 and 43,100. A collection's own first half search is now ignored.

## What remains

- 50,000 changes/s over 400 readers was not run. A write costs a broker two short critical sections and no message, and `WriteCreditsTest` simulates
  up to 30 brokers on one partition.
- When 40 collections each upserted 900 KB of random Han text at once on a cold 4-core cluster, a neighbour lost 1 or 2 of about 85 `min_ts` reads. I did
  not find the cause.
- On a reader that always has a search running, bulk writes get the smallest share even if many cores are idle.

## A failover is no flood

The first version refused a collection's 1,025th waiting write whatever it waited for. An independent review ported the deleted failover test of `WriteLimiter`:
with no commit for 1.5 s, it refused writes from 5,000 a second on 8 partitions. A higher bound would let one flood take most of a broker's connections. So the bound
now grows only by the writes that queue while the log has committed nothing for 250 ms, and returns to 1,024 when the queue is empty. This is tested on a simulated clock only.
