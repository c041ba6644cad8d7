# A salvage omitted the writes that a superseded partial repair keeps

**Found by** the independent tester of the operator's tools (`salvage_ignores_superseded_substitutes`). A segment with one load and the later writes of another loaded collection was lost, and partially repaired.
Then that collection's own load was lost. Its salvage had none of the 50 later documents, although the first substitutes were intact in the store.

**Cause.** `recover` knew only the current partial repair. For a collection that this excludes, it read the manifest's own segments, so the first lost segment counted as lost again.

**Fix.** A recovery reads the newest partial repair that is valid for the collection (`PartialRepairs.selectRecoveryRepair`), and groups the collections by it. No repair restores a superseded substitute, so
those are read only in place of a damaged segment of that collection.

**Cost.** A partition is read once for each such group.

**Test.** `RecoverySourceTest.readsTheSubstitutesOfASupersededPartialRepair`.
