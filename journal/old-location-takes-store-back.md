# An indexer at the old location undid a move of the store

**Found by** the independent tester of the operator's tools.

**Symptom.** An indexer that had missed the move started before the next flush. All later segments went to the retired directory.

**Cause.** Any location that lacked no object was accepted, even with the marker that the move had replaced.

**Fix.** A location with only an earlier marker is a stale copy, whatever it has. An intended move back copies the current marker.

**Test.** `StoreOwnershipTest.theOldLocationIsRefusedAlthoughItLacksNoObject`.

**Cost.** Undoing a mistaken move needs the marker that the exit message names.
