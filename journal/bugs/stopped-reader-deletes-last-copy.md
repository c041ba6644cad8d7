# A replaced reader deleted the last copy of a segment

**Found.** The independent tester of the operator's tools started a reader that a spare had replaced, to repair a lost file. It
deleted its valid copy.

**Cause.** A reader receives only the manifests of its own partitions, and deleted all other directories.

**Fix.** `UnassignedCacheCleaner` first asks the controller for the damaged manifests and uploads its copies. A failed upload
keeps the directory. A loss lists every stopped reader and indexer that has had partitions and is not drained.

**Test.** `LostSegmentTest.repairsASegmentOfAnUnassignedPartitionBeforeDeletingItsCopy`.

**Cost.** One request to the controller for each cleanup.
