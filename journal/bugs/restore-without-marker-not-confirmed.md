# A return to a backup of 0.3.0 was never confirmed

**Found by** the independent tester of the restore fixes, as a lead; reproduced in a test.

**Symptom.** After the whole cluster had returned to a backup from before its upgrade, nodes whose disks had seen later writes waited forever.

**Cause.** An indexer confirms a restore when its cluster's store has no catalog backup. It recognized that store only by the marker, which 0.3.0 did not write.

**Fix.** A store without any marker also counts if it has a rows file of the manifests, the proof by which such a store is adopted.
That missed a backup without any segment, as a run with release 0.3.0 showed. Controllers without a store and a segment adopt any store without segments, so that counts too.

**Test.** `RollbackGuardTest.anIndexerConfirmsTheReturnToABackupWithoutAMarker` and `anIndexerConfirmsTheReturnToABackupWithoutAMarkerOrASegment`.

**Cost.** One more listing and read when a node starts on a store without a marker.
