# Draining 30 million delta rows

## Problem

The first version refused 56% of the queries while a backlog drained, and 30 million distinct documents did not fit on the disk. For
each new manifest, a reader mapped the run that straddles `flushed_ts` again and resolved every new segment against all newer runs.
That is linear in the backlog for each manifest, so quadratic in total. This is from the code; the old drain was not profiled.

## Design

A reader's runs answer queries as cheaply as merged segments do, so it has no reason to hurry.

| Change | Effect |
|---|---|
| A reader defers a manifest while more would remain in its runs than the manifest removes | Runs shrink geometrically, so there are logarithmically many installations. The reported delta size subtracts a sampled estimate of what is flushed, so write admission still follows the drain. |
| It then waits up to 4 minutes for the large merge that follows, and installs one partition at a time | It downloads each row once, and holds only one partition twice. |
| An indexer that is behind merges about nine segments at a time, and caches no large segment | Fewer rewrites, and no second copy of the object store. |
| Packed columns in the rows file | Two copies in both lanes take 0.61 GB a million documents, instead of 0.75. |
| End timestamps come from `calloc` | Their 16 bytes a row are resident only as rows end. |

## Runs

`benchmarks/failure delta-backlog` with 30 million distinct ids, on 8-core, 32 GiB VMs that also ran the replayer. A Python loop that
takes 0.3 s on a quiet VM took 1.1 to 1.3 s. Other changes landed between the runs, so no row isolates one gain.

| Run | Queries/s | Refused in the restart | Refused in the drain | Cause |
|---|---|---|---|---|
| Default heaps | | | | Stopped: most queries were refused at any rate. The processes held 19 GiB, which left 13 for 17 GiB of runs. |
| Heaps of 768 MiB | 906 | | Most | Stopped. The drain evicted mapped pages, and with a read-ahead of 8 MiB the VM read up to 1.4 GB/s. |
| Read-ahead of 128 KiB, heaps of 640 MiB, `calloc` | 1,152 | 22% | 21% | Almost all while readers downloaded about 100 unmerged segments, and then the merged ones. |
| Waiting for the merge, on another VM | 1,240 | 20% | 9% | This run also missed the query p99 before and after the drain. |
| With the brokers' new admission control and the slower start of a restarted node | 1,550 | 0 | 0.24% | Query p99 of 159 and 215 ms, so two gates still fail. |

## What remains

The last run's refusals fell in three seconds, while the indexer merged whole partitions and the readers replaced their runs. The page
cache then holds a partition twice, and the indexer takes 1.4 cores on average. Pacing local downloads, as those from S3 are paced, and
dropping uploaded objects from the page cache are the next things to try. `MADV_RANDOM` would make the read-ahead setting
unnecessary, but would slow cold scans and merges; it was not measured.
