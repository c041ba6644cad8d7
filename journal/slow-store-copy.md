# A slow copy of the store missed merged segments

**Found** by reading the garbage collector, and reproduced on real processes. A copy listed the store, read it 75 s later, and skipped the
files that had vanished. After its restore, with all caches erased, 8,000 rows were listed as lost.

**Cause.** A merge's inputs were deleted after a minute. The copy had listed the inputs, but not the output, and the log no longer had their records.

**Fix.** The cluster cannot see a copy, so `StoreCopyHold` always keeps a merge's inputs for `log_retention` less a minute, beyond which no copy
is completed. An input whose range began within a minute of the merge is exempt, because the log rebuilds it.

## The first fix had exceptions

It yielded to a purge, a tight `max_erasure_delay` and a nearly low disk, and lasted at most twice `snapshot_retention`. A copy of 80 s during a
purge, with `snapshot_retention=20s`, still lost 1,999 rows. The hold now depends on `log_retention` alone.

| Former exception | Now |
|---|---|
| A purge | It waits. |
| A tight `max_erasure_delay` | The schedule includes the hold, and a node refuses a delay that cannot include it. |
| A nearly low disk | The controller no longer looks at disks. Flushes wait, and writes are refused, until the hold ends. |

An erasure could instead rewrite at once and move ended rows to a history segment, so that the hold overlaps `snapshot_retention`. That was not
built: a history segment with later rows must be rewritten after the retention all the same, and a copy needs it too.

## A slow copy had no catalog backup

Backups were deleted after a minute, so `recover` refused the copy of 80 s. Keeping them is not enough, because `recover` has no log and needs
the young segments too. Keeping every replaced segment would multiply the store's size under load. `CatalogBackupHold` keeps one backup of each minute
with its segments. A copy can also have newer, incomplete backups. `recover` then fails as for any damage, and names the complete one for `--catalog`.
It does not fall back by itself, which would turn one lost object into a silent loss of later writes in all partitions.

**Tests.** `DamageRecordsTest.keepsTheInputsOfAMergeForACopy*`, `ErasureSettingsTest`, `ErasuresTest.aTightScheduleLeavesTimeForTheHoldOfReplacedObjects`,
`CatalogBackupWriterTest.eachSlowCopyHasABackupWithItsSegments`, `ClusterIdentityTest.recoverCopiesEveryCollectionFromTheStoreAlone`.

**Cost.** Calculated from the defaults: replaced segments stay for up to 9 minutes, a purge takes 14 minutes instead of 10, and `max_erasure_delay` must
exceed 14 minutes.

`pinned-cursors` expects the disk use to fall by a fifth within 100 s of the last write, which is inside the hold. In one run on 3 overloaded cores, it fell
only from 4.4 to 4.2 kB a document, so `disk_falls_back` failed. That run also failed its latency, recall and paging gates. In another developer's
single runs, the gate failed with this fix and passed before it. The gate and the promised restore conflict, and the restore was given priority.
The scenario now sets `log_retention=2m`, which has no hold, and follows the change feed meanwhile to settle the writes of killed brokers. Its gate and timing are
unchanged. In one run on 5 cores, the disk use fell from 4.0 to 2.5 kB a document.

## Open: a copy of over an hour

The hold covers at most an hour, whatever `log_retention` is. Every flush rewrites a partition's newest segment of up to 1,024 rows. At 0.5 MB each,
8 partitions with few writes would hold 35 GB for a day's retention. `DamageRecordsTest.keepsTheInputsOfAMergeForACopyOfOverAnHour` is expected to fail.
A fix needs a command with which a copy announces itself.
