# `--verify new` trusted its copy of a lost object

**Found by** the independent tester of repairs (`verify_new_deletes_last_intact_backup`). The store had lost an object, and the newest backup's copy was corrupt at the right size.
The run reported a complete backup, and `--keep` deleted the last intact one.

**Cause.** The run compared only the size of what was now the only copy. The [earlier fix](verify-new-keeps-damaged-backup.md) applied only to a run that already knew itself incomplete.

**Fix.** A size is trusted only while the store lists the object, and the checkpoint records no damage of its segment. A run that then lacks a collection reads all earlier backups, as before.
If both copies are corrupt and no scrub has noticed, only `--verify all` can tell.

**Cost.** One more listing of the store, and a read of those objects in each run.

**Test.** `BackupCopierTest.theCopyOfAnObjectThatTheStoreHasLostIsReadWhateverTheVerification`.
