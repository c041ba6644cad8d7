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

## Patches whose result is too large

The confirmation described here was later [replaced by an exact rule](bugs/k2-request-commits-without-patch.md).

Consumers skip a patch that would leave over 20 MiB of attributes or 200,000 values. Without a bound, the seventh 15 MB patch of one
id ended both readers and the indexer at 448 MiB of heap. A first bound of 32 MiB and 500,000 values still ended the readers, with
60-byte array elements. Release 0.2.0 acknowledged such a patch and told nobody, which lost an acknowledged write.

Only the document's state at the commit decides, and only readers know it. I built the last option; the others are rejected by reasoning.

| Option | Why not |
|---|---|
| Always apply | A document that no node can replay stops its partition for good. |
| Check before the commit, then always apply | Two brokers can each pass a 16 MiB patch, which exceeds the 32 MiB that ended the readers. |
| Check before the commit only | Concurrent patches are still lost silently: all 20 of the concurrent ones below passed that check. |
| Answer 200 with a list of skipped ids | Existing clients ignore the field, and every oversized request would commit in part. |
| Void the whole request | A consumer holds only its own partitions, so it cannot know that another one skipped a patch. |
| Lock the id, or make the log's appends conditional | Exact, but needs per-id state in the controller for a case that takes megabytes of attributes. |
| **Check before, and confirm at the commit** | Chosen: `PatchGuard`. |

The check refuses the whole request. The confirmation reads the patched ids at `commit_ts`: a live document with an older timestamp was
skipped. The answer is then `commit_unknown`, the one outcome that is neither an acknowledgment nor a refusal, so P1 and P7 hold and
no client needs a change. The rest of such a request has committed, so **that race still breaks atomicity**, but not silently.

In each of ten trials, one empty document got four concurrent patches of 90,000 values and then a fifth; two fit.

| Patches that did not apply | Release 0.2.0 | With `PatchGuard` |
|---|---|---|
| 20 concurrent | 200 | 504 `commit_unknown` |
| 10 sequential | 200 | 400 `invalid_request` |

All 20 that applied got 200 in both builds. The price is that a request with patches needs a keyword reader of their partitions, and
waits for it. These are medians in ms from one sequential client, on a cold cluster with two partitions and one reader a lane, on 8 cores
that builds were also using. The builds alternated, two runs each.

| Operations in a request | Upsert, 0.2.0 | Patch, 0.2.0 | Upsert | Patch |
|---|---|---|---|---|
| 1 | 12.4, 15.6 | 12.1, 15.3 | 13.1, 13.3 | 18.4, 18.4 |
| 1,000 | 25.1, 31.4 | 26.1, 31.0 | 15.3, 21.7 | 34.6, 47.0 |

## `if_commit_ts`, and patches of the vector

A purge by search and delete removed a ticket that had just been reopened, and a vector that was computed later could not be attached:
an upsert with the row's own version is skipped. Both are one more input of `ResolvedMutation`, the live row's `commit_ts` as clients see it, which
flushes, merges, repairs and a reindex all keep. A salvage applies the same rule in `RecoveredRow`. These choices were made by reasoning.

| Question | Choice | Alternative |
|---|---|---|
| A failed condition | Skips its operation | Voiding the request needs every consumer to know the other partitions' rows. |
| The outcome | A get at the request's `commit_ts` | A list in the response makes an acknowledgment wait for a reader, and has no answer when that read fails after the commit. |
| `"if_commit_ts": null` | Refused, unlike other optional fields | A client that has lost the timestamp would delete unconditionally. |
| With `version` | Refused | Whether a failed condition records the version has no obvious answer, and a salvage could not always tell. |
| `delete --filter` | Pages through one snapshot | Repeating the first page never ends under a stream of new matches, and the filter's type check can fail once the last match is gone. |

## Limits

- An indexer that receives conditional writes needs the partition's segments on its disk, and downloads them before its first flush.
- A scan call skips deleted keys without a version one by one, so a call after millions of recent deletes is slow.
