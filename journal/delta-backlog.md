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
| It then waits up to 15 minutes (4 in the runs below) for the large merge that follows, and installs one partition at a time | It downloads each row once, and holds only one partition twice. |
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

## Pacing the drain

A nice value of 10 does not make the drain free. On 6 cores at 70% of goodput the indexer took 1.3 cores, of which its garbage collector
took 0.2 at normal priority. The machine was then 98% busy, and the search threads waited three times as long as they ran.

`CpuBudget` makes such work sleep. It reads from `/proc/stat` what others use of the process's cores, and a task is charged for its
thread's CPU time whenever it has written 2 MiB. Only a backlog that is older than the indexer's subscription is paced, so a running
bulk load is not. The indexer's buffer is smaller meanwhile.

One noisy VM, the replayer on 2 other cores, 1,030 to 1,090 queries/s. Late seconds are those with a query p99 above 150 ms, in the same
105 s of each drain. Both lanes also got faster between the rows.

| Budget | Rows | Flushed after | Late seconds |
|---|---|---:|---:|
| None | 10 million | 160 s | 73 |
| 20% of the spare cores, at least 0.25; a buffer of 1 GiB | 10 million | stopped | not counted; indexer pauses of up to 570 ms |
| The same, a buffer of 96 MiB | 5 million | 386 s | 17 |
| **30%, at least 0.5; 192 MiB** | 5 million | 152 s | 13 |

The drain takes about twice as long. A quarter of a core was little more than the new writes needed. Half a core can be too little as
well, so pacing ends after 20 minutes. In a container, `/proc/stat` also counts other tenants.

A reader paces only its download: at first it could also sleep during the installation, with the partition's locks held. It now
unmaps replaced files on a thread of their own, not in a search or under the writer lock. I measured neither by itself.

## What remains

**Pacing has not been shown to help at full size.** One run each, on different machines:

| Rows; cluster cores; queries/s | Drain | Restart: refused; p99 | Drain: refused; p99 | Flushed after |
|---|---|---|---|---|
| 30 million; 8, with the replayer; 1,550 | Unpaced | 0; 159 ms | 0.24%; 215 ms | 198 s |
| 5 million; 6; 1,033 | Paced | 0.15%; 203 ms | 0.85%; 622 ms | 152 s |
| 30 million; 6; 1,033 | Paced | 12.6% | 0.56%; 465 ms | 633 s |

With 5 million rows, all of the drain's refusals are in its first 15 s, when the reader that has just restarted is still compiling.
With 30 million, a third are there, and most others come after the flush, while its segments are merged. Those were not profiled.
The next step is both drains on one machine, and removing the pacing if it loses. The budget ignores the garbage collector and the JIT compiler.
Dropping uploaded objects from the page cache was not tried. `MADV_RANDOM` would make the read-ahead setting
unnecessary, but would slow cold scans and merges; it was not measured.
