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
| The segment's highest version in the manifest, and a broker that refuses versions up to it | It also refuses the repetition of the lost writes, which have the same versions. That needs a way around the refusal, and a command that ends it. |

**First fix.** A salvage that omits anything exits with 3, and each lost range says that an older upsert can apply. That was a warning: the writers reached the collection at once.

**Fix.** The last substitute's two operations exist already: another name is the way around, and `replace` ends the refusal. A salvage refuses the collection's own name if a lost
`rows` file may have had versions. The operator salvages with `--as`, sends the reported writes there, and replaces the collection, which has refused all writes meanwhile. Versions make that
converge in any order. A segment now records that it has no version, so collections without versions keep the single command.

**Cost.** A script that expects 0 from a salvage must accept 3. A versioned collection, or a segment of an earlier release, takes two commands. The flag is for the whole segment, so another
collection's versions count too. An operator who replaces the collection without sending the writes again accepts the loss of their versions.

**Tests.** `SalvageTest.copiesOnlyExactDocumentsAndReportsAllOthers`, `BackupTest.aDamagedBackupPublishesOnlyASalvageWhichDoesNotCountAsARecovery`. The first fails without the refusal.
