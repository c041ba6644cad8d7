# Pinning snapshots against compaction

## Problem

A query, a cursor or an export reads one timestamp for milliseconds to hours while merges replace the files under it. Deleting
too early gives errors or wrong answers. Coordinating each read would put the controller on the path of 25,000 queries/s.

Only the chosen design was built. The comparison is by reasoning, except where a figure is given.

## Who holds a snapshot

| Option | Cost | Failure behaviour |
|---|---|---|
| A replicated lease for each query | One or two commands a query, and a cut of latency before it starts | No query starts during an election |
| Leases in broker heartbeats | Cheap | A cursor outlives its broker; a paused broker's lease lapses while it still reads; a new leader must hear from every broker before it collects |
| A retention window, plus explicit pins | Disk for the versions that ended within the window | None on the query path |

The controller committed 26,000 small commands/s (100,000 in 3.8 s), and a cut took 20 ms under sustained load
([sequencer.md](sequencer.md) has the conditions). Leases for each query would use all of that at the target rate.

Chosen: the window. The GC horizon is `min(now - snapshot_retention, pins)`, never decreases, and is part of each cut, so it is
committed before anything below it is discarded. Longer work takes a replicated pin: at most 10,000, each for at most 24 hours a
renewal. A pin below the horizon is refused. Pins and the horizon change in the same state machine, so they cannot race.

## What a snapshot refers to

**Retained manifests with staging** was the original design. A snapshot is `(T, manifest)`. Each superseded manifest stays
readable for the window, with its files and delete bitmaps. An edit is staged, prefetched and activated at a timestamp.

- Readers keep the inputs *and* outputs of every merge in the window open, and a restarted reader must download them all.
- Activation waits for readers, which needs a timeout and lets a slow download affect the controller's state.
- A merge races with flushes that change its inputs' delete bitmaps, and must rebase.

**Multi-version segments** were chosen. A segment covers a timestamp range and keeps every version that is visible at or above
the horizon. The current manifest and the delta then serve every retained snapshot, and no answer depends on the layout.

- A pin or cursor is only a timestamp. The controller stores one manifest a partition and has no staging step.
- A reader switches whenever it has downloaded the new files.
- An edit is a compare-and-set on its input names and `flushed_ts`. There are no delete bitmaps, so nothing is rebased.

The price is that replaced versions stay in the scanned data for the window, and that one old pin retains versions in every
partition. A merge therefore moves ended versions into a history segment that fresh queries skip. The controller removes such a
segment from the manifest when the horizon passes its `expires_ts`, with no indexer involved.

## When an object may be deleted

| Object | Deletable when |
|---|---|
| Left the manifest at timestamp R | The horizon reaches R, or a minute has passed. Correctness would allow earlier; the wait protects readers that are still downloading an older manifest. |
| Belongs to a rejected edit | At once, unless the segment is in use or already retired |
| Never named in an edit | Its attempt is aborted: the indexer began another, or lost all its partitions |

The exception in the second row matters. An indexer that repeats an edit after an unknown outcome is rejected *because the first
one succeeded*. Treating those segments as garbage deletes live data; with that bug planted, the simulation fails
`RetainedSegmentsExist` on seed 0. An edit may add only segments of its own, active attempt, so an orphan never becomes
referenced, and a garbage list from a deposed leader is still safe.

The log is truncated separately, at `min(every flushed_ts, now - log_retention)`. Pins do not hold it, because segments serve old snapshots.

## Replaced objects do not wait for the horizon

At first they did, as in a design where a snapshot pins a manifest. The object store then held five minutes of the indexer's
output: a 1M-document `tenants` cluster at 8,000 changes/s took 21 GB after three minutes, and a 1M-document timing run filled a
24 GiB disk. A pin for a long export would have kept every merge's inputs for as long as it lasted. None of those files was ever
read, because a reader always loads the current manifest. They are now deleted after a minute at the latest. A reader whose
download outlasts that fails on a small, recently replaced segment, keeps the files that it has, and retries with the newer manifest.
