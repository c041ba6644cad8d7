# Reindex by copying states, and switch on a condition

## Problem

A collection's partitions and analyzer were fixed, and so was the cluster's partition count. `replace` drops the writes that its builder
has not copied, and gives every document a new `commit_ts`, which breaks conditions on it.

## Invariant

**The controller publishes a copy only if its original has no record above `copied_through_ts`, including the command's own cut.** Later
records to the original are void, and their brokers resolve the name again. Holding writes only makes that condition come true soon, so
the hold can expire, be missed by a stale broker, or be ignored by a write with a short timeout.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| Question | Choice | Alternatives |
|---|---|---|
| Catch-up | The feed names the changed ids, and their current states are copied. | Replaying operations needs no read. But a record's ids are distinct, so each write of a hot id costs a sequential commit, and a repeated patch is not idempotent. |
| Who copies | A broker, in steps of about 1 s | In the command, each round would add JSON and three HTTP round trips to the hold, and the public write API would need a `commit_ts`. |
| A late record of a failed step | Each step first publishes the copy under its own name, which voids such records. | Commit deadlines make every retry wait for the last deadline. |
| The original `commit_ts` | A 9-byte prefix of the row's attributes, only in rows that changed during the copy | A second timestamp column changes the log, heads, runs and merges. Attributes already reach both lanes, survive merges, and are rebuilt by exactly the operations that assign a new `commit_ts`. |
| The switch | A condition and a hold | A freeze that voids records must be undone after a kill. Writing to both collections puts a branch on every write, and a patch can precede its document's copy. |
| A purge during the copy | It starts again when the copy ends, with the copy's partitions, and keeps its `purge_ts`. | Unchanged, it would complete while the copy has the document, which is deleted there later. Aborting the reindex would let frequent purges starve a long one. |
| Collections that wrap | They store the count at which they wrap. | Storing it in all of them changes nothing for the others. |
| Old cursors and feed positions | 410, as after `replace` | A feed could continue by chaining the two collection ids; a cursor needs the old collection to stay readable. Neither is built. |

A copied upsert applies at an equal version, because a patch changes a document and keeps its version. A new partition starts as flushed through the
command's timestamp; from 0 it would ask for truncated log entries.

## Cost

The hold spans four sequential commits (the hold, the feed's fresh cut, the copied record and the publication), a read of the log and a fetch.
That is its lower bound. Without a reindex, a write tests one field, and a fetched row one byte.

## A delayed step

A second reading found a lost write that no run has shown. A paused broker runs an old step after newer ones, so its fence is the latest. If its feed page is
truncated, it could read states below the timestamp that the command had already reached, write them, and stop before it came to their later changes.
A step now reads states at or above its own fence. No test forces this order.
