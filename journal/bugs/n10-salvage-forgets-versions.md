# A salvage forgot versions, and reported success

**Found by** a review, as N10, and shown by the independent tester of backups with `n10_salvage_forgets_versions`. A delete with version 5 was only in a lost
`rows` file. After a salvage that exited with 0, an upsert with version 3 revived the document.

**Cause.** That file is the only record of its ids and versions.

**What was considered.** The version cannot be restored, and no safe substitute exists.

| Source or substitute | Why it fails |
|---|---|
| The segment's other files | They have neither ids nor versions. |
| The log, the caches, `backup_location` | A repair reads them, and a segment is lost only if they lack it. |
| A delete with the highest version for each uncertain id | It would void the writes that restore the id, and the ids that only the lost file had are unknown. |
| The keys in a second object | It is a new segment format, which helps no stored segment and no loss of both objects. |

**Fix.** The loss is no longer silent. A salvage that omits anything, or is not one snapshot, exits with 3, and each lost range says that an older upsert can apply
until the range is sent again. Versions make that converge: the repeated delete applies whether the old upsert came before it or not.

**Cost.** A script that expects 0 from a salvage must accept 3. The versions are still lost.

**Tests.** `SalvageTest.copiesOnlyExactDocumentsAndReportsAllOthers`, `BackupTest.aDamagedBackupPublishesOnlyASalvageWhichDoesNotCountAsARecovery`.
