# A full backup location stayed full

**Found by** the developers, as a known issue (`full_backup_location_stays_full`). Once `--to` was full, every run failed before `--keep`, which alone could free it, and left more objects.

**Cause.** Expiry followed only a committed backup.

**Fix.** If the location refuses an intact object or the checkpoint, the run expires backups and tries once more. It first reads all earlier backups, and keeps the newest and each collection's
last intact one. A failure of the source deletes nothing. Expiring before every copy was rejected: runs that fail for another reason would use up the history.

The objects of failed runs may be those of an overlapping older run, which relied on finding the deleting run's checkpoint. The deleting run now writes an empty object `pending-KEY` first. The older run looks for
it after its commit, and continues with a newer checkpoint. The objects of expired backups are deleted before that, since a full quota refuses even an empty object.

**Cost.** Up to three more listings in each run. Any failed write to `--to` triggers the expiry, because stores have no common error for being full.

**Tests.** In `BackupCopierTest`: `aFullLocationLosesItsExpiredBackupsAndTakesTheNewOne`, `aFullLocationLosesTheObjectsOfFailedRuns`, `aLocationThatStaysFullKeepsTheLastIntactBackup`,
`aRunConfirmsNoBackupWhoseObjectsANewerRunHasDeletedForSpace`.
