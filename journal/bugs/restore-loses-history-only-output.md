# A restored copy was not completed after a merge that left only history

**Found.** The independent tester of the operator's tools deleted all documents of a partition and restored a copy from seconds
before. The history segment was declared lost.

**Cause.** A history output had no merge record.

**Fix.** See [the main entry](restore-loses-merged-history.md).

**Test.** `HistoryRepairTest.completesACopyAfterAMergeThatLeftOnlyHistory`.
