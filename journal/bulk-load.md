# A collection is its loaded segments, and then its log

## Problem

An import costs about 200 core-µs a document through its last merge, which is 167 core-hours for 3 billion. Each row passes three log
replicas, is indexed by every reader and by the indexer, and is rewritten by several merges. An early experiment with one flush and one
merge took 60. But everything in the cluster assumed that a manifest only repeats what the log has said: readers install manifests late,
and a repair replays the log over an older one.

## Invariant

**A collection is its loaded segments, all attached by one command at `loaded_ts`, plus its log records, which are all later. Whoever uses a
manifest for it needs `manifest.load_ts >= loaded_ts`.**

| User of a manifest | Consequence |
|---|---|
| Writes | The collection is `is_loading` from its creation, so even a stale broker refuses them. |
| Snapshots and the feed | The attach is a [publication](publish-at-one-timestamp.md) under the hidden name, so earlier positions get 410. |
| Reader | `LoadFence` reports the collection as lagging, and stops the partition's log at its first record. The publication waits for all serving replicas, so only one that was cut off meanwhile stops. |
| Indexer | It reads the manifest after the slice that it flushes. |
| Repair | A base that lacks a live load takes the attached segment from the current manifest, or is refused. |
| Garbage collection, purge | The load owns an upload attempt, which ends with the attach or the drop. All else that it wrote is then an orphan. |

## Where the segment goes

| Option | Result |
|---|---|
| Only into an empty cluster | Rules out `recover` beside live collections. |
| A third kind of segment, with its own order | Merges, erasure, repair and recovery would each need another case. |
| Reserve a range at the present | The partition must be flushed through exactly that timestamp, and rows cannot keep an earlier `commit_ts`. |
| An empty range `(b, b]` between two segments | Chosen. The segment shares no key with an older one, so any position is right, and it is ordinary from then on. |

My first rule put it where it fits by size. A merge across that position is then rejected, so a small load every five minutes would starve
a nine-minute merge for ever. It now goes first if it is larger than all the rest, and otherwise last, where only a short flush can collide.
The first full merge comes at 1/3 to 1/6 of its size in newer rows, by a hash of its name.

Two pieces of code assumed that rows lie within their segment's range. A merge dropped rows at or below its `after_ts`, which only a reader's
run needs. And an old erasure's target would have rewritten the whole partition after each load.

Raising `CutLog.truncatedWriteTimestamps`, as [the entry on repairs](checkpoint-repair.md) proposed, would have refused every earlier checkpoint
for ever: also for other collections, while the loaded segment is intact, and after its collection is dropped.

## Workers

| Question | Choice | Alternative |
|---|---|---|
| Who assigns tasks | The controller, in one idempotent heartbeat command | A coordinating worker is a single point of failure. Status objects need a listing of the store by each of hundreds of workers. |
| Shuffle | One object for each full buffer, read by range | Streams between workers need ports and certificates, and a lost builder makes all read again. An object for each partition and buffer makes a million. |
| Duplicates | Chunks are sorted, so a builder splits by id range, and each range sees all rows of its ids | In the final merge, a mix of versioned and other rows needs two candidates from each part, and a dropped row makes it compress that part's text again. |
| Segments a partition | One | Several would scale better with few partitions, but only by leaving the merge to the indexer's one thread. |
| One large JSON file | Split where a line that ends with `}` precedes one that starts with `{` | One thread that finds the rows would take over 1 µs each for decoding alone. |

## Evidence

`bulkLoadedRowsAreNeverDropped` adds concurrent, abandoned and finished loads to the store-fault simulation, with `commit_ts` values from all
of the past and with delayed merges across the attach. 61 seeds pass.

With three workers on MinIO, one was killed while it built. The others published all 600,000 documents, and only segments remained. The objects of a load
whose only running worker was killed were gone after 62 s. The shuffle took 180 bytes a document.

### What those tests missed

| Bug | Why |
|---|---|
| A load before a partition's first flush has the range `(0, 0]`. `PartitionTasks` used 0 for "none", so a merge of newer segments discarded its tombstones. | The simulation selects its own merges. |
| An indexer accepted a copy of the store without the loaded objects, because it expected the log to complete it. | That check is outside the repair code. |
| The parallel merge failed from 700,000 rows a partition, on a confined arena. | No test reached list order. |
| A load that was stopped, corrected and restarted with its id published the old rows of a finished input. | The fingerprint had only names and sizes. A mismatch now ends the load. |

## Cost

Core-µs a document of all processes, for 2M documents on two cores: 87.7, 82.4 and 76.6, against 242.1, 240.4 and 235.8 for `import` of 0.5.0. The medians
differ by a factor of 2.9, short of the target of 3. The runs did not alternate fully, because the first two loads hit the arena bug.

One profile of the command, before the merge was parallel:

| Stage | Core-µs |
|---|--:|
| Parse, map, encode and sort | 12.0 |
| Index the ranges: embedding and codes 5.4, inversion 4.6, compression of text 5.3, postings 4.5, the rest 7.2 | 27.0 |
| Merge: vectors 4.7, postings 3.0, rows file 1.6, keys 0.8, the rest 0.4 | 10.5 |
| JIT compilation, which a larger load amortizes | 11.2 |
| Garbage collection, reading chunks and uploads | 5.1 |

The nodes' compiler options for kernels changed nothing (66 against 67, one run each). The merge now writes its components at once, and assigns vectors to lists
on all threads; that gain was not timed. By the profile, 5.4 µs a row stay serial. For 30M documents that **predicts** a speed-up from 4 to 28 cores of about 5 with
8 partitions and 3 with 2, if the disk keeps up. Merging terms by range and overlapping the rows file would raise both.

### On 32 cores

Commit `37c746d3`, on a virtual machine of its own with Zen 3 cores. "Steal" is the time for which all cores together waited for the host. The first six runs were simultaneous.

| Command | Documents; partitions | Cores | Steal, s | Seconds | Core-µs a document |
|---|---|--:|--:|---|---|
| `import` of 0.5.0 | 2M; 2 | 4 | 15 | 110; 108; 109 | 221; 220; 220 |
| `bulk-load` | 2M; 2 | 4 | 15 | 64; 67; 67 | 114; 115; 116 |
| `bulk-load` | 30M; 8 | 4 | 0 | 289 | 36 |
| `bulk-load` | 30M; 8 | 28 | 78 | 147 | 67 |

The prediction was wrong: the speed-up is **1.96**. The 28 cores took 1.8 times the CPU time, and fewer than 14 were busy on average. Both times include the readers' downloads.
At 2M documents the load needs 1.9 times less CPU than the import, which was not run at 30M.
