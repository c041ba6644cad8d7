# A load's copy kept a full backup location full

**Found by** the independent tester of the [load's copy](n2-loaded-rows-not-repaired.md) (`load_copy_keeps_backup_location_full`). A loaded segment was rewritten before the next backup, and the location had no space for a third
version of the collection. Every run failed.

**Cause.** Only a committed backup ended the copy of a live collection, and that commit needed the copy's space.

**Fix.** If the attempt after the expiry is refused too, the run reads all objects that it still needs in the store. If those are intact, it deletes the copies of the rewritten segments that its commit would end, says so, and tries again.

**Cost.** Until a backup succeeds, those rows have only the store and the caches. A copy of a rewritten segment repairs only together with the log, which would have run out without a backup.

**Test.** `BackupCopierTest.theCopyOfARewrittenLoadYieldsItsSpaceOnlyToAnIntactSegment`.
