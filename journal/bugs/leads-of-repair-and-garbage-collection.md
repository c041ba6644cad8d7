# The testers' leads about repair and garbage collection

The independent testers of release 0.6.0 read these in the code, and had no script for them.

| Lead | Result |
|---|---|
| The store's checkpoint, or a repair, misses a renamed collection | [Reproduced and fixed](repair-misses-renamed-collection.md). |
| A symbolic link to the store changes, and running nodes go on with the old directory, whose marker is still valid | Reproduced in `StoreOwnershipTest.aRunningIndexerWritesNothingAfterItsSymbolicLinkHasChanged`. A node now refuses writes and findings until it restarts. |
| After a restore of all disks over a newer store, objects of later upload attempts are no orphans, and a purge leaves them | Reproduced in `GarbageCollectorTest.anObjectOfAnUnknownAttemptStaysAndFailsTheOrphanScan`. They may be the only copy of what rolled-back controllers lack, so they stay; the scan fails and names them, and no erasure is confirmed. An object of an id that a running attempt has taken again is still missed until that indexer restarts. |
| A purge misses a superseded reader that never resumes, or the hidden collection of a killed `bulk-load` | Fixed with [the paused duplicate](purge-misses-paused-duplicate.md) and [the killed `recover`](purge-misses-killed-recover.md). |
| `backup --keep` runs beside a repair | Only read: a repair verifies each file and changes nothing if one is missing, and its next attempt lists the backup again. |
| An S3 `PUT` arrives after its object's deletion | Not tried. It loses no data, and by the code the next orphan scan deletes it, which can be after a purge has been confirmed. |
| A repair refuses a replay for a bulk load that had no row in the partition | Reproduced in `StoreFaultSimulationTest.theLogRepairsAPartitionInWhichALoadHadNoRow`. The collection now records those partitions. |
| A purge does not wait for a stopped log node that is still joining a group | Only read: a joining member is `ACTIVE`, so it is among the shard's members, for which a purge waits. |
