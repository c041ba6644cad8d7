# A lost bulk load blocked the other collections of its segment

**Status: fixed for the other collections, open for the loaded rows** (`n2_loaded_rows_not_repaired`).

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

**What remains.** The loaded rows were only ever in the store and the caches. The indexers have no write access to the backup, by design, and a load through the log is an `import`. A `recover` could name its
backup as a source, but `--keep` deletes that, and it may be another cluster's. Take a backup after a load.

**Cost.** New manifest fields. While a partial repair exists, the replaced segments are not merged, the partition's erasure waits, and incomplete readers reload once more. Unflushed patches of the lost
collection still stop the partition's flushes. Substitutes whose own objects are lost need a new replay.

**Tests.** In `StoreFaultSimulationTest`: `theOtherCollectionsOfALostLoadAreRepaired`, `partialRepairsChangeNoSnapshot`, `aLoadThatIsMergedIntoAnIntactSegmentBlocksNoRepair`.
`LostSegmentTest.servesTheSubstitutesOfAPartialRepairExceptForTheExcludedCollections`, `LostSegmentWriteTest.aPartialRepairOpensAllButTheExcludedCollections`. The script in `known-bugs/` is expected to fail.
