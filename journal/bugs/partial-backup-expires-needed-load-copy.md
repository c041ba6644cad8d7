# A partial backup deleted a load's copy that a repair needed

**Found by** the independent tester of the [load's copy](n2-loaded-rows-not-repaired.md) (`partial_backup_expires_needed_load_copy`). A run with `--keep` that lacked another collection deleted the copy, and a later loss of the store left the loaded collection lost.

**Cause.** The copy expired once its own collection was whole in the backup, but a replay needs a base that is whole for all collections of the partition.

**Fix.** Only a backup that lacks no collection ends the copy of a live one.

**Cost.** The copies stay for as long as damage keeps the backups partial.

**Test.** `BackupCopierTest.aBackupThatLacksAnotherCollectionEndsNoLoadCopy`.
