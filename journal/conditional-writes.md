# Patches and client versions

## Problem

The effect of a patch or a versioned write depends on the document's state. Four readers and an indexer apply the log
independently, flush and merge at different moments, and replay it after restarts. They must all reach the same rows. A vector
reader holds no text, and a flush read no older segment.

Only the chosen design was built. The comparison is by reasoning.

## Options

| Option | Why not |
|---|---|
| The broker reads the document and logs an upsert | Two concurrent patches lose one of them, unless the log gains conditional appends. Every write would wait for a reader. |
| Store the operations, and fold them when a query reads | Filters and BM25 statistics would have to look through chains of patches, also in collections that never use them. |
| Store the version in the row | An unversioned upsert keeps the version, so every flush would have to read older segments. A deleted document has no row. |
| **Resolve each operation where it is applied** | Chosen. |

## Choice

`ResolvedMutation` is a function of the operation, the key's live row and the key's last client version. It is deterministic by
induction over the log: no flush, merge or GC horizon discards a live row or a last version, and each consumer holds the whole
partition up to the operation. The only rows that consumers discard at different moments are those of dropped collections,
which no query reads. The keys of one request are distinct, so its operations do not depend on each other.

- **Versions are records beside the rows**: a timestamp and a version for each versioned operation that took effect. They never
  decrease, so the newest source that has one decides, and a record that is in both a run and a segment does no harm.
  Unversioned writes touch none of this, and a source without records is skipped by one test.
- **A patch copies the row.** The keyword lane tokenizes the stored text again; the vector lane copies the old row's vector.
- **A flush opens the older segments only if it has a conditional operation**, and they then stay open. Their rows lack the ends
  from newer segments, so the lookup goes from the newest source to the oldest and stops at the first that has an operation on the key.

A small request can patch ten thousand documents of 1 MiB. A reader therefore measures a request with the documents that it
patches, and writes a large one as a run ([large-documents.md](large-documents.md)).

## Verification

`PartitionSimulationTest` compares gets, scans, filters and counts with a naive replay while it interleaves seals, flushes, merges,
installations, horizons and restarts; half of its seeds use patches, versions and vectors. Two planted bugs were caught by its
default 48 seeds: discarding the last version at the horizon (24 failed), and stopping the lookup at an operation that a run hides
(8 failed). `IndexerTest` repeats the comparison with an indexer that lost its disk, and `ReaderServingTest` with both lanes.

## Limits

- A patch does not apply if it would leave over 20 MiB of attributes or 200,000 values. A broker cannot refuse it, because only
  the document's state at the commit decides. Without a bound, the seventh 15 MB patch of one id ended both readers and the indexer
  at 448 MiB of heap. A first bound of 32 MiB and 500,000 values still ended the readers, with 60-byte array elements.
- An indexer that receives conditional writes needs the partition's segments on its disk, and downloads them before its first flush.
- A scan call skips deleted keys without a version one by one, so a call after millions of recent deletes is slow.
