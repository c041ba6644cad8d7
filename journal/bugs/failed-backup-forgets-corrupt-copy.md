# A failed backup forgot the corrupt copy that it had found

**Found by** the independent tester of the changes to backups (`failed_backup_forgets_corrupt_copy`). A run found a corrupt copy in a full location, and failed without a word about it. The next one, with `--verify new`,
trusted that copy's size and deleted the last intact backup.

**Cause.** The finding was only in the first run's memory.

**Fix.** That run prints it. No run trusts sizes while the location has an object `pending-*`, which the failed run leaves and only a successful run with `--keep` deletes. A location that refuses even that empty object keeps no such record.

**Cost.** After a full location, `--verify new` reads all objects until a run with `--keep` succeeds.

**Test.** `BackupCopierTest.theRunAfterAFullLocationReplacesTheCorruptCopyThatWasFound`.
