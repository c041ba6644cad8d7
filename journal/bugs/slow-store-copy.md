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

## A copy of over an hour

**Found** by reading the fix above, whose hold ended after 61 minutes. Release 0.4.0 promised to complete any copy taken within `log_retention` less two minutes.

| Option | Result |
|---|---|
| Remove the limit | Rejected by calculation. Every flush rewrites a partition's newest segment of up to 1,024 rows. At 0.5 MB each, 8 partitions with few writes would hold 35 GB for a day's retention, and each garbage request would read a day's merge records. |
| A command with which a copy announces itself | Rejected: the promise covers any copy. |
| Keep fewer sets of segments, and more log | Chosen. |

**Fix.** A copy does not need the segments of its own start, only one complete set that the log reaches back to. After 61 minutes, `CatalogBackupHold` keeps
one backup of each 15 minutes with its segments, for `log_retention` plus 13 minutes. The log keeps its records 15 minutes longer.
Nothing changes for a `log_retention` of up to 62 minutes, no setting is newly refused, and `max_erasure_delay` keeps its value.

**On real processes**, with `log_retention=2h` and clocks advanced by libfaketime, a copy listed the store 14 minutes into an interval and read it 114 minutes later.
It was restored with all caches erased. Before the fix, a segment of 48,767 rows was listed as lost, and searches got `unavailable` with its name: a copy
that outlasts the hold is refused, not served. After it, all 47,260 documents had their expected text. Each was one run.

**Tests.** `CatalogBackupWriterTest.keepsTheInputsOfAMergeForACopyOfOverAnHour` and `ErasureSettingsTest`, which fail with the old limit. The first replaces the expected failure of that name in
`DamageRecordsTest`, which required the controller to hold one particular input. It checks a copy of 118 minutes from each of 36 starts, and that the hold ends.

**Cost**, calculated. The store holds each erasure's replaced segments for the whole hold: up to 3 copies of the rewritten partitions with `log_retention=25h`, and about 70 with `23h`
and the default delay, under which an erasure starts every 20 minutes. A purge takes 18 minutes longer with the default `snapshot_retention`.

## A long copy that begins soon after a restore

The independent tester of this fix restored an old copy, began a copy of 80 minutes three minutes later, and lost a segment with it (`long_copy_after_repair_loses_documents`).
The interval's held backup was the restored one, which the log did not reach. An interval whose backup precedes it by over a minute now holds the backup of each of its minutes,
which costs up to 14 more sets of segments. `CatalogBackupHoldTest` fails without that. A repair that continues into the next interval was not tried.

## Open: a copy that outlasts an erasure

Text deleted at time T must be readable until T plus `snapshot_retention`, in an object that also has live rows. A copy that lists that object then may read it
almost `log_retention` later, while P9 requires its deletion by T plus `max_erasure_delay`. If the delay is below the sum of the retentions, no hold
keeps both promises. Its replacement cannot help, because a copy reads only the names that it listed, and objects are immutable. Erasure has priority here: the hold is shortened, the
indexers log a warning, and a restore lists what is missing as lost.

The hold is also shortened a little above that sum, because it leaves half of the spare time to the erasure's merges. That share is a choice, not a necessity.
A delay of `log_retention` plus twice `snapshot_retention` plus 30 minutes always suffices. With the other defaults, only a `log_retention` between 23 h 24 min and 24 h is affected.

Refusing such settings would stop clusters that 0.4.0 ran, such as `UpgradeTest`'s with both retentions at 876,000 hours. Raising their default delay would weaken P9.
`CatalogBackupWriterTest.keepsTheInputsOfAMergeForACopyThatOutlastsAnErasure` is expected to fail.
