# Erasing deleted data

## Problem

On release 0.3.0 with 300,000 documents and both retentions at 3 s, a deleted document was still in 6 files 25 s later, and in 9 if it was
written last. So was the one document of a dropped collection, in 6. Nothing would have removed them: the merge policy looks only at sizes and
at a sample of 16 rows, and Ratis never deletes its open log segment. Reading the code showed more: a restarted reader without partitions kept
its cache, the indexer kept expired history segments until the partition's next write, and a quarantined Raft directory stayed for ever.

All times below are from a 32-core machine at a load average of about 40. Options without figures were rejected by reasoning, not built.

## Who knows that it is gone

| Option | Result |
|---|---|
| Each component deletes by age | Cannot answer a purge, and a stuck component goes unnoticed. |
| One target timestamp that each purge raises | With a purge every minute and a retention of ten, the target is never reached. |
| A replicated list of erasures, and watermarks in the heartbeats | Chosen. Each erasure completes by itself, and survives any restart. |

A reader's watermark comes from its directory, not from its bookkeeping: it lists the files that no manifest names and waits until they are
gone. That also covers temporary files that later code adds there. A scheduled erasure ignores absent nodes, which catch up when they return.
A purge waits for them, so the names of readers and indexers are replicated; the heartbeat registry drops a node after an hour.

P9 has no exception for paused indexing, so the flushes and merges of an erasure run during a pause.

## Segments

| Option | Result |
|---|---|
| Encrypt each document, and delete its key | Dictionaries and postings are shared between documents, and keys need the same erasure. |
| Overwrite rows in place | Objects are immutable and checksummed, and tokens stay in the dictionaries. |
| Record in the manifest which segments a flush ends rows of | Spares append-only partitions, but every flush would look up its keys in all segments, which the indexer does not keep. |
| Merge all segments that begin below the erasure's timestamp | Chosen. Two numbers in each segment's entry spare the partitions without writes or drops. |

`MergePolicyTest` simulates ten days of a partition of 15 million documents, with a flush every 10 s and two erasures a day:

| Edits a second | Rows merged a day, without | With | Rows merged for each edit |
|---|---|---|---|
| 1 | 1.5 million | 31.3 million | 18, now 362 |
| 40 | 49.2 million | 64.5 million | 14, now 19 |
| 250 | 253.9 million | 277.0 million | 12, now 13 |

The added work is at most two rewrites a day, and less where it replaces ordinary merges. One erasure a day would halve it, but would leave
no time for the merges, which an indexer runs one at a time because all partitions are due together.

My first version waited until the GC horizon reached the erasure. A long pin then also kept what was deleted *before* its snapshot, which
it does not need. An erasure that a pin delays is now split once, at the pinned horizon. Its replaced objects still stayed for a minute,
because the pin held the horizon that releases them. Releasing every object at the unpinned horizon broke the simulation's
`RetainedSegmentsExist`, so only objects that an erasure waits for are released that way.

## The log

| Way to close the open Raft segment | Result |
|---|---|
| `RaftLog.onSnapshotInstalled` | Closes it only if the snapshot covers all of it, which one write in each retention period prevents. |
| Reflection on the log's cache and worker | No I/O, but depends on private fields and their locking. |
| A leadership transfer, since a new term starts a segment | Fails the proposals in flight and moves every subscriber. |
| An entry of 8 MiB, the segment size, and an empty one after it | Chosen. It uses only the public API, and reaches absent members by replication. |

With one writer, the slowest write in 1.5 s took a median of 29 ms without a purge and 94 ms with one (ten windows each, at most 49 and
212 ms). A shard without new records is not padded: after a purge, an idle shard's directory had 288 KiB.

## Pins that hold changes

The limit is in bytes, and only the shards know the sizes. A running total in each shard would differ between members that began with
different snapshots of 0.3.0, so a report lists the sizes of its unsequenced entries and the controller sums them. A cut counts as at least
4 KiB, because the controller keeps each retained cut in memory. A pin over the limit loses its changes; refusing writes instead would let
a read key stop the cluster.

## Files that return

A purge reported success with deleted text on disk in three cases.

| Case | Cause | Fix |
|---|---|---|
| A backup copied into the store under a running indexer | Objects of an active attempt were never orphans. | The scan of an erasure includes the keys of that attempt's finished tasks. A new attempt for each erasure is simpler, but would abort running merges. |
| A restore during a purge | The scan kept the restored inputs for the repair, and counted as complete. | It repeats until the store has no such input. |
| Swapped disks of a reader, an indexer and a broker | Each role cleans only its own directory. | A starting node deletes the caches of other roles. Refusing to start would turn a harmless swap into an outage. |

Ratis 3.3.1 deletes purged segments oldest first, according to its bytecode, so a process that crashes in a purge leaves no gap.

## Checks on real processes

Retentions of 3 s, unless stated; each check searched all bytes under the cluster's directory.

| Case | Result |
|---|---|
| The 0.3.0 directory above, then a purge | No file, after 11 s |
| A second purge without writes | 5 s, no merge |
| Purges under writes, with each log node, the indexer and each reader killed in turn | No file; 9 to 17 s |
| A write to a log node whose peers were paused, which was then paused itself | No file on any node; the purge reported an absent node and ended after it resumed |
| `max_erasure_delay=20s` under writes, eight deletes | Gone after 6.8 to 11.4 s |
| MinIO | Gone from the bucket and the nodes, but still in MinIO's own `.minio.sys/tmp/.trash` |
| 45 s of `verify` with a purge every 3 s, `snapshot_retention=15s` and the default `log_retention` | No violation |
