# On a low disk, a cached copy cannot repair its object

**Status: open.** No fix was implemented.

**Found by** the developers, as a stated limit of [their work on full disks](disk-space.md).

**Symptom.** Where a cache shares a low disk with a local object store, its file is a hard link. Damage to either name damages both, and once the log has
expired, no source is left for a repair.

**Cause.** The disk has no space for a second copy.

| Option | Objection |
|---|---|
| Never link | A merge then needs 4.4 times its output instead of once, so the merges that free a low disk could not run. |
| Replace each link by a copy once there is space | Shortens the exposure, but does not end it. Readers would have to map their segments again. |

**Test.** `LocalObjectStoreTest.aCopyFromALowDiskOutlastsDamageToItsObject`, which is expected to fail.
