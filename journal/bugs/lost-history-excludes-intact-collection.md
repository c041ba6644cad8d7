# A partial repair excludes a load that has lost only a history segment

**Status: open** (`lost_history_excludes_intact_collection`).

**Found by** the independent tester of repairs. An older segment with one load was lost, and so was a history segment of a newer load, whose ordinary segment was intact. After the partial repair, the newer collection
refused all reads and patches but accepted upserts, until the history expired. No data is lost, and no answer is wrong.

**Cause.** `SegmentRepair.hasIntactRows` counts history segments, so the collection is excluded from the substitutes. A reader that uses those refuses every snapshot of an excluded collection.

**No fix was attempted.** By reading, it is not enough to ignore history segments in that check: `LogReplay` copies a collection from all replaced segments, and would fail on the lost one.
If it skipped that segment, the substitutes would replace it without its rows, and old snapshots would get wrong answers instead of a refusal. The lost history segment must stay outside the replaced ones,
without duplicating the history that the replay writes for its other collections.

**Tests.** In `StoreFaultSimulationTest`, `aPartialRepairKeepsALoadThatHasLostOnlyAHistorySegment` is expected to fail. `aPartialRepairKeepsALoadWithAnIntactHistorySegment` is its control.
