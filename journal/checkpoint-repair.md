# Only a log record changes a collection

## Problem

Release 0.5.0 had five open bugs in repair. Four scripts reproduced them on processes, and the fifth was an expected failure.

| Bug | What the run of 0.5.0 showed |
|---|---|
| A cluster deletes the old copy that it is given as its store | It deleted 4 of 4 segment files, and `recover` then found 0 of 2,000 documents. |
| A restore across `accept-loss` | A patched document vanished, and a void upsert applied. |
| An accepted loss of a `rows` file | Upserts of version 3 replaced one document of version 7, and revived another. |
| A repair from a pinned log after an accepted loss | A snapshot went from 0 to 1,000 matches, and 20 of 20 deleted documents returned. |
| History after a loss of 0.4.0 was not rebuilt, and `--older-documents keep` revived deletes | |

`accept-loss` changed documents without a log record, so every later replay had to repeat that change. Repair inverted merges row by row, from a
lineage in the controller. Each earlier fix had added a case to one of the two.

## Options

| Option | Result |
|---|---|
| Add the missing cases | Not built. A lost `rows` file takes its client versions along, so no rule makes the accepted collection right. |
| Repair only with identical bytes | Not built. Any copy that precedes a merge would lose data that 0.5.0 saves. |
| Replay an earlier manifest and the log, or refuse | Chosen. The commit added 720 lines of product code and deleted 2,238. |
| Replay only the damaged time range, and keep the newer segments | Rejected on paper. A merge can leave a gap between segments in which documents were deleted, so the bounds of a range need a case analysis. The newer segments are the small ones. |

A replay only flushes and merges, so it is right if they are. A repair from the log alone is the same code: its base is the current manifest up to a
bound of an ordinary segment. The start of a history segment is no such bound, because the rows that its patches read may have been merged away.

## Details

- **Identity.** A checkpoint names its cluster, and the epoch of a cut that includes it. The epoch of its last write would not do: an idle checkpoint of an
  abandoned history can claim a `flushed_ts` that the new history has writes below. Checkpoints of 0.5.0 have only that epoch id, which is random
  and so identifies the cluster. Those of 0.4.0 have nothing, and are never a base.
- **Idle partitions.** The controller keeps each partition's last truncated write, so a checkpoint of any age is a base while its partition was idle.
  Anything that attaches segments without log records, such as a bulk load, must raise that timestamp in `CutLog`. Otherwise a replay drops those rows.
- **Deletions.** Holding checkpoints during recorded damage is not enough: after a rollback, the collector runs before the next periodic inventory. Deleting
  only what the last inventory saw fails too, for an old segment that is in both states of the store. So an inventory precedes each pass's deletions. Its rate limit
  follows the store's size, and ends at 10 s; without that bound, a backlog of garbage would slow its own deletion. A rollback between an inventory and the deletions that follow it can still lose that pass's keys.
- **Orphans** all stay during damage, because a tool that copies in key order writes the segments before the checkpoint that names them.
- **Old entries.** An `AcceptLoss` entry replays as a refused command. Only the manifest edit that followed it ever changed data, and that is still applied.

## Costs

- Damage delays all erasure until it is repaired, or its collections are dropped.
- 0.5.0 could rebuild one history segment from its range of the log, by subtracting the rows of all other segments. Where a merged segment spans that range, this now
  needs a checkpoint. Without one, those snapshots are refused until they expire.
- A copy without a usable checkpoint supplies only identical objects.

## Simulation

`StoreFaultSimulationTest` runs 250 steps a seed. Its first 200 seeds made 3,254 repairs from a cache, 1,957 from a backup, 685 from the log, 298 from a
checkpoint and 276 from intact files, and declared 618 segments lost. 400 seeds pass, in 183 s on four shared cores.

| Patch in `benchmarks/planted-bugs` | Failing seeds of the default 13 |
|---|--:|
| `repair-drops-row` | 12 |
| `repair-drops-version` | 10 |
| `repair-revives-delete` | 7 |
| `restored-copy-deletion` | 12 |
| `deletion-without-inventory` | 2 |

It does not run readers, the coordinator's threads, or the commands `backup` and `recover`. The rate limit on downloads of damaged objects uses the real clock,
so a crash can fall on another request when a seed is repeated.

### What it found

**A purge could succeed with deleted text in the store** (3 of 200 seeds). An erasure takes a lone older segment without ended rows as clean. If the collection was
dropped after the purge began, flushes and merges discarded the deletes that showed otherwise. This needs no damage.

| Fix | Result |
|---|---|
| Extend the erasure to later drops | It would wait for the GC horizon again after each drop. |
| Rewrite every segment with a dropped collection | Each drop of a small tenant would rewrite a whole partition. |
| List the collections that are dropped while an erasure waits for the partition, and rewrite their older segments | Chosen. |

### Wrong guesses

- The first two erasure failures were the test's: its indexer had no partition, and so collected no garbage.
- A hang in seed 28 was the fake log, which stepped from timestamp 0 to the present in batches of 16 s.
- The check of deletions first protected all checkpoints whenever a missing object was unrecorded. Seed 191 lost a second object of a segment that was already
  damaged. Checkpoints after that damage have the segment, so they repair nothing, and the check now goes by segment.
