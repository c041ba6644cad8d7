# A failing backup overwrote an intact copy

**Found by** the independent tester of backups, with `overlapping_backup_overwrites_intact_copy`. A slow run replaced an object that another run had
verified with the store's damaged bytes.

**Cause.** A run decided from its initial listing, wrote to the final key, and verified afterwards.

**Fix.** `ObjectStore.copyObject` takes a verifier, and only accepted content gets the key. A copy on an S3 server verifies the source first, and is
conditional on its ETag. The run also reads the target just before each copy, and again after a failed one.

**Cost.** A copy on the server reads each new object twice instead of once.

**Tests.** `BackupCopierTest.aDamagedSourceNeverReplacesTheCopyOfAnOverlappingRun`, `S3ObjectStoreTest.aRejectedCopyReplacesNoObject`.
