# On a low disk, a cached copy cannot repair its object

**Status: open while the disk is low; fixed afterwards.**

**Found by** the developers, as a stated limit of [their work on full disks](disk-space.md).

**Symptom.** Where a cache shares a low disk with a local object store, its file is a hard link. Damage to either name damages both, and once the log has
expired, no source is left for a repair. The link stayed for the life of the segment, however much space was freed.

**Cause.** The disk has no space for a second copy.

**Fix.** The scrub replaces the store's name of a linked file with a verified copy, once that leaves 1.5 times `min_free_disk_mib` free. Replacing
the cache's name instead would make readers map their segments again.

| Option for the rest | Objection |
|---|---|
| Never link | A merge then needs 4.4 times its output instead of once, so the merges that free a low disk could not run. A refused download is no second copy either. |
| Copy until only the reserved quarter is free | The copies take the space of those merges, and of the deletes that precede them. |

**Tests.** `StoreScrubberTest`, `LocalObjectStoreTest.aLinkedCopyBecomesIndependentOnceTheDiskHasSpace`. `aCopyFromALowDiskOutlastsDamageToItsObject` shows
the rest, and is expected to fail.

**Cost.** Each linked object is copied once. That includes objects that a backup has linked, as `cp -l` does.
