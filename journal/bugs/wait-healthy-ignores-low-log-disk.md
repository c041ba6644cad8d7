# `wait-healthy` succeeded with one low log disk

**Found by** the independent tester of the log fixes. The next step of a rolling restart then refused all writes.

**Cause.** A member with a low disk still replicates, so its groups are healthy, but it [does not count towards the
majority](one-low-log-disk-stops-writes.md) that writes need.

**Fix.** `wait-healthy` also waits until no log or controller node has a low disk.

**Test.** `ClusterHealthTest.reportsEachLossOfRedundancy`.
