# One lost object prevented the backup of all collections

**Found by** a review, as N34, and shown by the independent tester of backups with `n34_lost_object_fails_every_backup`.

**Cause.** A run committed its checkpoint only with all objects.

**Fix.** An object that cannot be copied in two rounds is recorded in the checkpoint's `omitted_keys`. The run names the affected collections, exits with 1 and
leaves `last_backup_ts` alone. `--keep` spares their backups back to the last intact one. An outage of the store still fails the run, because its listing fails too.

A lost object can also block its partition's flush. After `--timeout`, the run takes the snapshot of the other partitions, and treats that partition's collections likewise.

**Cost.** The newest backup can lack a collection; `recover` refuses that one, and names an earlier checkpoint. The spared backup keeps deleted text beyond `--keep`.

**Tests.** `BackupCopierTest.aDamagedObjectCostsOnlyItsCollectionWhoseLastBackupStays`, which replaces `addsNoBackupIfTheStoreIsDamaged`, and
`aDamagedPartitionThatCannotFlushCostsOnlyItsCollections`.
