# A backup that lacked only a hidden collection counted as complete

**Found by** the independent tester of the backup's fixes (`hidden_damage_expires_load_copy`). One object of a hidden collection was damaged. The partial run's `--keep` deleted another collection's
load copy, and that collection was lost with the store.

**Cause.** The list of incomplete collections is made for messages, and omits hidden ones. [The earlier fix](partial-backup-expires-needed-load-copy.md) and the expiry of backups both took an empty list for a complete backup.
A replay needs a base that is whole for every collection of its partition.

**Fix.** A load's copy ends only if no collection at all is incomplete. If only hidden ones are, `--keep` spares the last backup that lacks none.

**Cost.** That backup and the copies stay until the damage ends. A run that frees a full location does not spare that backup.

**Test.** `BackupCopierTest.aBackupThatLacksAHiddenCollectionKeepsTheBaseOfAReplay`, which failed before.
