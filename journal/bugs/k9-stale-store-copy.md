# Nodes flushed into a stale copy of the store

**Found by** the developers, as a stated limit of 0.4.0. The independent tester of the operator's tools reproduced it, and saw readers at the
old location of a moved store report 884 objects as damaged.

**Symptom.** Indexer and readers ran with an older copy as `--object-store`. Once the option was corrected, 6,000 rows were lost.

**Cause.** Every copy has the marker, so any copy was the store. The objects that it lacked counted as damage and were repaired.

**Fix.**
- The controllers' record of the location now counts. A node accepts another location only if that has every object of its manifests that is
  not recorded as damaged, or a marker that only an operator creates.
- An indexer then commits the move under a new random store id, and writes that marker to the new location only. Two locations are therefore never
  both written to, and a return to the old one is checked like any other move. A second path to the same directory sees the new marker and keeps working.
- At a location without the current marker, an absent object is a failed request, not damage.

A rule by content alone was rejected: a documented restore puts a stale copy in place on purpose. For that reason an older copy at the
recorded location is still taken for a restore, and is completed from the log and the caches.

The first version also refused a recent backup at a new location after the store's directory was lost, a restore that 0.4.0 completed. That case needs no
marker now, if the directory does not exist and the log has the whole range of every missing segment. A wrong guess then loses nothing.

**Tests.** `StoreOwnershipTest`: `aStaleCopyIsRefusedUntilTheOperatorMarksItAsTheReplacement`, `afterAMoveTheOldLocationIsNeitherChangedNorReportedAsDamaged`.

**Cost.** A node that starts with another location lists the store once or twice. Restoring an older copy to a new location takes one more step.
