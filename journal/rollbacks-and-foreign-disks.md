# Only a random id identifies a history or a disk

## Problem

Three expected failures of 0.5.0 had one cause: the code inferred an identity from values that can repeat.

| Inference | Failure |
|---|---|
| A timestamp names a feed position | After a restore of all disks with slow clocks, timestamps repeat, and a consumer skipped writes. |
| Terms, deadlines and record counts identify a log disk of 0.3.0 | Two young clusters can agree in all three, and a foreign disk was adopted. |
| A store without `catalog-*` confirms a restore, and the wall clock orders the confirmations | After a second restore with slow clocks, nodes waited for good. |

We had recorded "no fix is possible" for the first two. That was true only of the interfaces that we had chosen.

## Feed positions

A page has the random id of the controllers' epoch that assigned its `through_ts`, and the next request sends it back.

| Option | Finding |
|---|---|
| An opaque cursor in place of `after_ts` | Breaks every consumer, and a scan's `snapshot_ts` could no longer start a feed. |
| Require the id to equal the epoch at `after_ts`, as `Epochs.lacksPosition` does for disks | The first plan. It refuses a consumer that stores each change's `commit_ts`, whenever an election lies within the page. |
| **Require that the history has the epoch, and that `after_ts` is not beyond its end** | Two histories that share an epoch share everything before it, so this is as safe. |
| Refuse every `after_ts` above the latest cut | Helps only until the new timestamps catch up, and breaks programs that start at their own clock's time. Such a page has no id instead, because an election may yet precede its end. |

The id is a string, because JavaScript rounds a 64-bit number. Both clients remember the ids of their last 16,384 pages, so existing
programs are protected while they run. The controllers keep 1,024 epochs, and an older id is refused like a foreign one.

A bare timestamp stays ambiguous. The file `last-cut`, which makes the controllers skip timestamps that a node has seen, stays for
that reason: it covers a rollback that lost only idle cuts, which refuses no node.

## Log disks without an id

| Option | Finding |
|---|---|
| Rank cuts and record counts as weaker evidence | 0.5.0. Any rank that suffices alone can be a coincidence. |
| Always require a copied `cluster-id` | The least code, but every log node of 0.3.0 that is no controller would need a manual step. |
| **Adopt only with a writer id that a disk with the cluster id has too** | Writer ids are 64 random bits. A node asks all log nodes, because a broker writes to every shard, so one that is also a controller usually suffices. |

The cost is one manual step in an upgrade from 0.3.0 if no log node is a controller.

## The return to a backup

0.5.0 let nodes keep newer disks through a restore, and decided for each shard whether to delete it, refuse it or wait for its
deadlines. That saved some downloads in a rare procedure, and it had several bugs of its own. It is gone: a restore of all disks is an
ordinary start, and nothing releases a newer disk. No code deletes a shard because of a rollback any more.

Detection is stricter in one case. A shard that is compacted beyond the controllers' `truncated_index` is always refused; 0.5.0 accepted
it if the segments and pins did not need the range. Old `confirm_restore` entries replay without effect.
