# Segments of 0.1.0 blocked the upgrade from 0.3.0

**Found by** the independent tester of the operator's tools.

**Symptom.** A cluster that 0.3.0 served failed to migrate with "has format version 2, but this release reads version 3".

**Cause.** The migration decoded the formats that 0.3.0 writes, not those that it reads. It reads rows version 2 and text version 1 in place until a merge replaces them.

**Fix.** `LegacySegments` decodes every version of the rows and text files that 0.3.0 reads. The other files are rebuilt, so no segment that 0.3.0
serves is left that a migration could stop at.

**Test.** `UpgradeTest` opens the data directory of 0.1.0 again, and now also one of 0.4.0.

**Cost.** Two archives of 1.4 and 1.6 MB, and two more cluster starts in that test.
