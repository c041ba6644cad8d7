# The three failures at scale

Every figure is from one run of `benchmarks/failure` on an 8-core, 32 GiB VM that also ran the replayer. The VMs were not
equal: one Python loop took from 0.05 to 0.18 CPU seconds on them, and the goodput on the cursor corpus was 4,428 on the
fastest and 1,246 on a slow one. Other changes also landed between runs. So only large differences below
mean anything. The current results, with the gates that still fail, are in [docs/failures-at-scale.md](../docs/failures-at-scale.md).

## The naive designs

Each is a patch in `benchmarks/naive/`.

| Design | Naive | Product |
|---|---|---|
| Global minimum watermark, one replica slowed | Staleness p99 903 ms, query p99 473 ms | 68 ms, 72 ms |
| The same, a partition's replicas frozen | 1,139 of 3,778 queries that do not need it refused; staleness p99 1,469 ms | 0 of 4,202; 45 ms |
| Immediate deletion | 30,601 cursors, that is all, fail on page two; 4.7 kB of disk a document | None expires; 9.1 kB |
| Scanned deltas | Heap 382 MiB at 356,000 rows; a keyword reader dies of `OutOfMemoryError` before 3 million | 51 MiB at 30 million |
| The same, reader CPU a query against merged data | 1.7 times at 356,000 rows | 1.3 times at 30 million |

The watermark rows are from one VM, at 315 and 342 queries/s. The scanned delta is flattered, because a head is indexed.

## What broke at full size

**A slow log shard kept getting writes.** The writer avoided it for 1 s after a late batch and then tried again. In the writer's
simulation, a shard with 500 ms commits made 714 of 24,000 writes late. The penalty is now 100 times the delay, up to 30 s,
which gives fewer than 240. The batch that meets the slow shard still takes about 4 s.

**A flood on one partition aged all 200**, because a reader has one log subscription. Four connections wrote batches of 1,000
back to back:

| Step | Flood, documents/s | Refused queries | Query p99 | Staleness p99 |
|---|---|---|---|---|
| No admission, 199 queries/s | 48,000 | 3,469 of 5,929 | refused | 1,874 ms |
| Writes held while readers lag; the partition gets its own subscription at a low priority; 342 queries/s | 25,000 | 337 of 10,718 | refused | 756 ms |
| `FloodPacer`, 350 queries/s | 4,100 | 0 of 11,370 | 131 ms | 49 ms |

I expected the low priority to be enough. It was not: a hold that ends when the lag ends keeps the readers saturated, and 200 ms
of feedback delay lets in half a second of work. The pacer cuts the partition's rate for large writes to a quarter and doubles it
every 20 s. The price is a slower bulk load into a collection of one partition; loads of several partitions are not paced.

**Later pages cost more than first pages.** Refusals began 60 s into the cursor run. A reader restarted at the same moment, and I
blamed it for two runs. A profile showed 75% of the keyword reader's search time in the BM25 counts, which an old snapshot corrects
for every row that has changed since. The cursor now carries the statistics. On one VM, most seconds after the first minute had
refusals before, up to two thirds of their queries (735 queries/s), and 130 of 109,316 after (582 queries/s; each rate is 70% of the goodput measured just
before it). Two later runs on other VMs refused 2,681 and 4,523. A first page with an old `snapshot_ts` still pays that cost.

**A restarted reader replayed its whole delta**: 162 s for 30 million rows, during which 31% of the queries were refused. It now
keeps a checkpoint of its runs, and serves after 11 to 13 s.

**A restarted JVM is slow, and its JIT takes cores from its neighbours.** Brokers and clients now raise its share over 30 s, and it
compiles at a low priority. I could not separate these two gains from the noise: with both, some restarts still cause
refusals in every run.

## What did not work

- **Refusals during an outage do not all name the partition.** A read that timed out named whichever call was pending; it now names
  a partition that had an outage. Some still name a healthy one, and the brokers also refuse about a hundred unaffected queries as
  `overloaded`. I did not find out whether the freeze or the cold new replicas cause those.
- **Write p99 on 200 partitions is 150 to 290 ms even without a fault.** I guessed that the
  object store's fsyncs delay the log's, but moving the object store to tmpfs did not help.
- **Low priority does not make the drain free.** The indexer, downloads and merges run at nice 10, yet the drain of 30 million
  rows refused 56% of the queries at 70% of goodput. The indexer used 1.8 cores, and the readers 3.1 instead of 1.9. From the
  code, each new manifest maps the run that straddles `flushed_ts` again and resolves it and every new segment against all newer
  runs, which is quadratic in the backlog. I did not profile it. Installing fewer manifests during a drain is the next step.
- **30 million distinct documents do not fit in 24 GiB.** Two copies of the runs take 0.75 GB for each million five-word
  documents. With 9 million distinct ids the drain filled the disk, because runs, segments, the indexer's cache and the log
  coexist. The scenario writes 4.5 million ids six or seven times each.
- **Readers' directories on tmpfs**, to give the log its own disk, ran the VM out of memory.
- **Overload control sheds only reads.** At three times the goodput all writes are still accepted, and they miss 150 ms.
- **The goodput search trusts one 15 s trial.** A single fsync stall fails a trial, and once ended the search at 384 on a VM that
  then answered 1,165 queries/s. Check the trial lines before you believe a pass.
