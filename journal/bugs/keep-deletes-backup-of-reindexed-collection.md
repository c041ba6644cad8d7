# A partial backup deleted the last copy of a reindexed and renamed collection

**Found by** the independent tester of the store, with `keep_deletes_backup_of_reindexed_collection`. A collection was reindexed, renamed and then lost a
segment. `backup --keep` deleted the only complete backup. The fix of [N34](n34-lost-object-fails-every-backup.md) had caused it.

**Cause.** `BackupExpiry` looked for the collection only by its id and its current name, and spared nothing without a match. It also accepted a
hidden collection, which `recover` does not restore.

**Fix.** It searches past a backup with only a hidden copy, and also follows the sources of a reindex. If a collection that was ever published still has no match, any
collection of the earlier backup may be its origin, so the backups stay back to one in which all are intact.

**Cost.** While runs are partial, one more backup can outlast `--keep`.

**Test.** `BackupCopierTest.theLastBackupOfADamagedCollectionStaysAfterAReindexAndARename`.
