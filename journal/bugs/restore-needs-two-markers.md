# Restoring a backup at a new location needed two markers

**Found by** the independent tester of the runbooks. The indexer named one marker, and with that one it exited again and named another.

**Cause.** A location without a current segment was refused as an unknown store, with the cluster's current marker. With that marker, it was a stale copy, which needs the replacement marker.

**Fix.** If a new location has segments, the first refusal names the replacement marker. The checks are unchanged.

**Cost.** None.

**Test.** `StoreOwnershipTest.aBackupWithoutACurrentSegmentNeedsOnlyOneMarkerAtANewLocation`.
