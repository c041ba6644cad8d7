# One collection's lost segment blocked the repair of another

**Found by** the independent tester of the operator's tools.

**Symptom.** A segment with versions stayed `repairing` although the log had its range, and its collection got `unavailable`.

**Cause.** A replay of versions or patches opened all older segments, also a lost one of another collection. A history segment needed a source for each of them.

**Fix.** A replay opens only the segments of the collections that have such operations. A history segment takes the older segments from the manifest if they cannot be rebuilt.

**Test.** `AcceptedLossTest.replaysVersionsWhileASegmentOfAnotherCollectionIsLost`.

**Cost.** None.
