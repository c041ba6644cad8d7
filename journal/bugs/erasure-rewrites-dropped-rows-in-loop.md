# An erasure rewrote a partition in a loop after a drop

**Found by** the independent tester of the store, with `erasure_rewrites_dropped_rows_in_loop`. A collection was dropped while a purge was pending. The
indexer rewrote an idle partition 224 times, and the store grew from 1.9 MB to 419 MB. The fix of [the starved backups](replacements-starve-backup.md) had caused it.

**Cause.** An erasure selects an older segment for as long as it lists one of the plan's `later_dropped_ids`, and relied on the merge to discard that
collection. `DroppedRows` kept its rows until the GC horizon passed the drop, so each output was selected again. The indexer's simulation missed
it, because its controller always reported possible damage, and no timestamp of a drop.

**Fix.** Flushes and merges discard a collection in `later_dropped_ids` at once. The plan forgets such an id later, so `CatalogHistory` offers
no earlier catalog with a dropped collection if the plan's targets have changed since its capture. I rejected delaying the erasure's merge until the
horizon passes the drop: that delays a purge, and leaves [the second bug of this cause](purge-misses-drop-during-damage.md).

**Cost.** While an erasure waits for its retention or its merges, a backup needs a round of flushes without a replacement in those partitions, as in 0.6.0.

**Tests.** `StoreFaultSimulationTest` now has the real damage and drop timestamps, and checks that an erasure never selects its own output; seed 107 failed.
`CatalogHistoryTest.flushesAndMergesDiscardADropThatAnErasureAwaits` and `offersNoCatalogWhoseRowsAnErasureMayHaveDiscarded`.
