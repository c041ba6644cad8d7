# An indexer at the old location undid a move of the store

**Found by** the independent tester of the operator's tools.

**Symptom.** An indexer that had missed the move started before the next flush. All later segments went to the retired directory.

**Cause.** Any location that lacked no object was accepted, even with the marker that the move had replaced.

**Fix.** A location with only an earlier marker is a stale copy, whatever it has. An intended move back copies the current marker.

**Test.** `StoreOwnershipTest.theOldLocationIsRefusedAlthoughItLacksNoObject`.

**Cost.** Undoing a mistaken move needs the marker that the exit message names.

## Without the mount of the new location

**Found** as a lead, and reproduced in a test. It was not run on separate processes.

**Cause.** A stale copy is accepted if the store's directory is gone and the log has what the copy lacks. That exception also covered the
old location, on a host that had not mounted the new one.

**Fix.** The exception no longer applies to a location with an earlier marker.

**Test.** `StoreOwnershipTest.theOldLocationIsRefusedAlthoughTheNewOneIsNotMounted`.

**Cost.** A backup from before a move, restored at another location than the lost store's, needs the marker that the exit message names.
