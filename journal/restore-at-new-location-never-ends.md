# A restore at a new location waits for readers that cannot upload (open)

**Found by** the independent tester of the restore fixes.

**Cause.** Readers at the old location report a segment as repairable for as long as they have a copy, so `SegmentRepair` never tries its
ancestors.

**Fix.** None yet.

**Test.** `StoreInventoryTest.aNodeThatCannotUploadStopsClaimingTheRepair`, an expected failure.
