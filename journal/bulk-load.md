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
