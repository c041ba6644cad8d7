# No repair rebuilt loaded rows, and a lost load blocked the other collections of its segment

**Status: fixed with a `backup_location`** (`n2_loaded_rows_not_repaired`), **open without one** (`n2_loaded_rows_without_backup`).

**Found by** the developers, as the rest of [N2](n2-reindexed-rows-not-repaired.md). A collection was loaded after the last backup and merged with others, and the segment was lost. All of them stayed
refused, although the backup and the log had the others.

**Cause.** A replay replaces a suffix of the manifest for all collections, so it gave up if its base lacked one load. It did so even if that load was in an intact, merged segment.

**Fix.** A load whose segments are intact is copied from them. Otherwise the replay omits that collection, and its output becomes the manifest's `partial_repair`: substitutes that are valid for all other
collections. Readers, the write gate, flushes, `backup` and `recover` use them. They become ordinary segments when the loaded collection is dropped or replaced, and garbage when the lost objects
return. The controller rejects an edit that would discard them earlier.
The independent tester found gaps: [a backed-up load](partial-repair-excludes-backed-up-load.md), [a second lost load](second-lost-load-blocks-repair.md) and [an early report](losses-list-repairable-collections.md).

| Rejected, by reasoning | Why |
|---|---|
| Replace the lost segment with the others' rows and a placeholder | A stopped reader may have the last copy, and would delete it as unreferenced. |
| Keep the lost segment with a narrower list of collections | If its bytes return, any code that opens it unfiltered sees rows twice. Code that ignores substitutes only refuses. |
| Never merge a load before a backup has it | The loaded collection's later patches share segments with the others, and need the load too. |
| Hold the log until the loaded collection is dropped | The others stay refused, and the log's disks fill. |

**The loaded rows.** A written row survives the loss of the whole store and of all caches, if the log reaches back to the last backup. The manual promises that repair for every segment "flushed or merged since",
and a loaded row had no such source. A load now copies each segment to `backup_location`, and verifies it, before it reports that segment (`LoadCopier`). The indexers still only read the location; the command has the operator's access, and
learns the location from the checkpoint that proves its store. A descriptor (`LoadCopy`) precedes the objects. A replay, also that of a reindex's source, uses the copy where it would have used the intact loaded segment.
`--keep` spares the copy until its own backup has every collection that stems from the load, or shows them dropped (`LoadCopyExpiry`). Erasure does not reach the location, as before, and the manual names the copies.

| Rejected, by reasoning | Why |
|---|---|
| Take a whole backup before the publication | It becomes the newest backup, so a repeated `recover` from that location would read another snapshot, and `--keep` would expire the good one sooner. |
| A second key in the store | It shares every fault that takes more than one object, and the readers' caches, which a load waits for, cover the loss of one. |
| Keys of their own in the backup | The next backup would store the segment twice, and a backup that is put into the store would leave text there that no garbage collection deletes. |

**What remains.** Without a backup, the log alone repairs a written row for `log_retention`, and completes a hand-made copy of the store. For a loaded row, only the store and the caches exist then. The only other durable place is the log,
and a load through the log is an `import`. Loads of release 0.6.0 have no copy either.

**Cost of the copy.** A load writes its segments twice, and reads them back; this was not timed. With a `backup_location` and an earlier backup, `bulk-load` fails without write access there, unless it gets `--no-backup-copy`, and `recover` uses the log.
Two new fields of `Checkpoint`.

**Cost of partial repairs.** New manifest fields. While a partial repair exists, the replaced segments are not merged, the partition's erasure waits, and incomplete readers reload once more. Unflushed patches of the lost
collection still stop the partition's flushes. Substitutes whose own objects are lost need a new replay.

**Tests.** In `StoreFaultSimulationTest`: `theOtherCollectionsOfALostLoadAreRepaired`, `partialRepairsChangeNoSnapshot`, `aLoadThatIsMergedIntoAnIntactSegmentBlocksNoRepair`.
`LostSegmentTest.servesTheSubstitutesOfAPartialRepairExceptForTheExcludedCollections`, `LostSegmentWriteTest.aPartialRepairOpensAllButTheExcludedCollections`.
For the copy: `LoadCopyTest` on a cluster, `StoreFaultSimulationTest.theBackupAndTheLogRepairAnEmptyStoreAfterLoads` and `repairsFromLoadCopiesChangeNoSnapshot`, and `BackupCopierTest.aLoadCopyStaysUntilABackupHasItsRows`.
The script in `known-bugs/` is expected to fail.
