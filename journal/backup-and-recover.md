# Backups, and a recovery that is whole or absent

## Problem

Release 0.5.0 had no backup command. Operators copied the store by hand, nothing verified the copy, and an erasure could delete objects
that the copy had listed. Holding those objects longer [conflicts with the erasure promise](bugs/slow-store-copy.md).

`recover` wrote under the final name. Killed at the third of 8 partitions, it left a collection that served 2,503 of 10,000 documents.
After 1,000 versioned deletes, `--overwrite` reported 10,000 recovered rows and exited with 0, with 9,000 stored.

## Backup

Options without numbers were not built.

| Question | Options | Choice |
|---|---|---|
| Objects vanish during the copy | Hold them, which delays erasure. Or go on with a newer checkpoint. | The second. Each round copies only what was merged during the last, smallest objects first. An object that is missing although the newest checkpoint names it is damage. |
| The pin | For the whole run, or only while waiting for a checkpoint | Only while waiting. A pin holds versions and not files, so it does nothing for the copy, and it would block purges for hours. |
| Objects of earlier runs | Compare sizes, or read them again | Read them by default: every later backup shares a changed object. For 397 MB in the page cache, the two took 2.4 to 2.5 and 2.6 to 2.8 s of CPU. |
| Overlapping runs with `--keep` | A lock object, a lease in the controller, or an ordering rule | The rule, in `BackupLocation`. A lock outlives a kill, and a lease does not stop a paused process. A test inserts a whole second run before each store call of the first. |
| The backup's age | A file for a metrics collector, or a timestamp in the controller | The controller, so that the alert also fires if the job never runs. |

A checkpoint is not enough just because all partitions have flushed. It is also passed over if a collection was published after its oldest
flush, where that collection is partial, or if it has segments of 0.3.0, which `recover` cannot read.

The plan had no server code. But a backup then waits for `flush_interval`, and forever while indexing is paused, so it now requests a flush.
Consecutive runs still took 4.6 to 5.1 s for 4.8 MB and for 397 MB alike, where `cp` and `sync` took 0.5 s: they waited for the indexer's
5 s checkpoint timer. With a checkpoint right after a requested flush, they take 1.2 to 1.8 s.

## Recovery

It fills a hidden collection and publishes it. A repeated run recognizes what it has published by the collection's `origin`. One command that
publishes all collections would need no origin, but one damaged tenant would then block all others.

Wall time into a new cluster on the same 4 cores of a busy machine, one run each:

| Version | 10,000 documents | 300 collections of 100 | 1M documents |
|---|--:|--:|--:|
| 0.5.0 | 8.7 s | 64 s | 65 s |
| Hidden collections, 32 at once; one final search for each collection, not for each partition | 5.1 s | 18.7 s | 46 s |
| Also without import's leases, and 64 at once | 4.9 s | 13.9 s | |

In a cluster that had already taken writes, the last two needed 39.5 and 41 s for 1M documents, and an `import` of their export 36 s. So the
write path bounds a large recovery, and only attaching segments would change that. The leases also cost a wait of 10 s in two tests, which
went from 11 to 0.9 s and from 28 to 8 s.

## Wrong guesses

- A missing object is a lost one. A running cluster or a `backup --keep` also deletes objects, and a salvage would have reported
  intact documents as lost. It now moves to the newer checkpoint if that has the snapshot, and fails otherwise.
- A salvage can go on with a warning if the feed has expired. Repeated from a stale checkpoint, it would have replaced its own result
  with one that lacks the unflushed writes.
- The newest checkpoint with `--snapshot-ts` is the best. An independent test showed that it silently lacks the collections that were dropped since.
  The same test found that a recovery skipped a collection that a salvage had restored in part.
- Pinning the latest snapshot cannot fail. On an overloaded machine it expired first, with a `snapshot_retention` of 2 s. The broker now tries a newer one.

## Tests seen to fail

| Planted fault | Failure |
|---|---|
| The checkpoint is written although objects have vanished | `BackupCopierTest.continuesWithANewerCheckpointIfAnErasureDeletesListedObjects` |
| `recover` writes under the final name | `BackupTest.aKilledRecoveryShowsNoPartialCollectionAndCanBeRepeated`, with 1,291 of 4,008 ids; `replaceDiscardsLaterVersionsAndEndsTheOldHistory` |
| Every missing object counts as lost | `BackupTest.aSegmentThatIsReplacedDuringARecoveryDoesNotCountAsLost` |
