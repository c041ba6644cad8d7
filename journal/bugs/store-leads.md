# Two faults of `recover` that were found in the code

**Found by** the independent tester of the store, by reading. Module tests reproduced both; no script does.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `recover --catalog OLD --salvage` took the objects that a concurrent `backup --keep` had deleted for lost ones. | It looked only for a checkpoint newer than those at its start, but a backup commits long before it deletes. | It fails if its checkpoint is gone and there is no newer one. | `RecoverySourceTest.theObjectsOfAnExpiredBackupDoNotCountAsLost` |
| A partial backup gave an empty collection, if that was created after the last flush of its only partition. | One partition always has a snapshot, and only `published_ts` was checked. | It refuses a collection of which a backup has no state after its creation. | `CollectionRecoveryPointTest` |

**Cost.** None.
