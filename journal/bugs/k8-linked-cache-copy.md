# On a low disk, a cached copy cannot repair its object

**Status: fixed.** [A later change](n5-hard-link-shares-damage.md) ended the links of `rows` and `text` files below half of the minimum.

**Found by** the developers, as a stated limit of [their work on full disks](../disk-space.md).

**Symptom.** Where a cache shared a low disk with a local object store, its file was a hard link. Damage to either name damaged both. With 48 MiB
free, one overwrite in an object lost 2,000 rows.

**Cause.** One rule covered the indexer's temporary files and the readers' lasting copies.

**Fix.** Readers make real copies down to half of the minimum, where deletes stop too. The indexer still links, because it keeps no cache on a low disk.
The scrub replaces the store's name of a linked file with a verified copy, once that leaves 1.5 times the minimum free.

**Failed attempt.** Readers first copied down to the reserved quarter. A backlog of about 180,000 documents filled a disk of 600 MiB, and was then flushed,
once with each rule. Flushes stop at 16 MiB.

| Readers copy down to | Least free MiB, sampled every 5 s | Seconds to flush |
|---|---:|---:|
| The minimum, as before | 63 | 15 |
| Half | 30 | 20 |
| A quarter | 15 | 30 |

With a quarter, the copies took the space of the flushes, which alone free the log. Refusing a download instead of linking it gives no second copy
either, and a restarted reader could not serve.

**Tests.** `StoreScrubberTest`, and in `LocalObjectStoreTest`, `aCopyFromALowDiskOutlastsDamageToItsObject` and `aLinkedCopyBecomesIndependentOnceTheDiskHasSpace`.
`aCopyFromAFullDiskOutlastsDamageToItsObject` is expected to fail: without free space, no second copy is possible.

**Cost.** A merge on such a disk can count on a quarter of the minimum instead of three quarters. Each linked object is copied once, including those
that a backup has linked, as `cp -l` does.
