# A partial repair gave up a load that the backup had

**Found by** the independent tester of repairs (`partial_repair_excludes_backed_up_load`). One collection was loaded before a backup and one after it, and their common segment was lost. Both stayed lost.

**Cause.** The repair took the first base that worked, which was the log alone, and was never repeated for a better one.

**Fix.** The bases are tried in passes, from the fewest excluded collections on. Intact substitutes are rewritten whenever a base excludes strictly fewer, so a `backup_location` that is set later helps, and the rewrites end.

The simulation's new check, that no collection stays lost while a base has it, then found another gap. If an older, lost segment had only a load, each base included it, and that collection's patches failed the replay.
A partial repair now also tries the segments before all damaged ones.

**Cost.** Each retry reads the checkpoints once more for each pass. An attempt builds a reindexed load at most once for each position, and not for a base that another load already rules out.

**Tests.** `StoreFaultSimulationTest.aPartialRepairExcludesNoLoadThatTheBackupHas`, and `verifyHasNoBase` after the repairs of every history.
