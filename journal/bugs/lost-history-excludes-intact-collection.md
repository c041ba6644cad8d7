# A partial repair excludes a load that has lost only a history segment

**Status: fixed** (`lost_history_excludes_intact_collection`).

**Found by** the independent tester of repairs. An older segment with one load was lost, and so was a history segment of a newer load, whose ordinary segment was intact. After the partial repair, the newer collection
refused all reads and patches but accepted upserts, until the history expired. No data is lost, and no answer is wrong.

**Cause.** `SegmentRepair` counted history segments as lost rows, so the collection was excluded from the substitutes. A reader that uses those refused every snapshot of an excluded collection.

**Fix.** The replay copies such a collection's intact segments into the substitutes, and the partial repair records the snapshots that need the lost history (`lost_history`). The collection stays among the
excluded ones, so code that does not know the field goes on reading its own segments, or refuses. Only readers and flushes ask `PartialRepairs.hasSnapshot`. A flush must, since it resolves this collection's patches together with those of the others.
That was [not enough](salvage-ignores-substitutes-with-lost-history.md).

| Rejected, by reasoning | Why |
|---|---|
| Ignore history segments in the check | The substitutes would lack those rows, and old snapshots would get wrong answers. |
| Keep the lost history segment outside the replaced ones | If it returns, its rows of the replayed collections exist twice. |

**Cost.** A new field of `PartialRepair` and `ManifestEdit`. If the history segment returns, a reader with substitutes refuses its snapshots until the next repair attempt.

**Not changed.** A lost history segment by itself starts no partial repair. That repair would have to outlive the repair of an ordinary segment that it replaces, and both would then have the same rows. With the
[load's copy](n2-loaded-rows-not-repaired.md), an ordinary replay repairs it.

**Tests.** `StoreFaultSimulationTest.aPartialRepairKeepsALoadThatHasLostOnlyAHistorySegment`, whose model checks each snapshot that the substitutes serve, and
`LostSegmentTest.servesTheSubstitutesOfAPartialRepairExceptForTheExcludedCollections`.
