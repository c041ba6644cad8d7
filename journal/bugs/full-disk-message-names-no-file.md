# A new node on a full disk exited with a bare "No space left on device"

**Found by** the independent tester of the runbooks.

**Cause.** The first file with content that such a node writes is `cluster-id`, and the exception of a failed write has no path.

**Fix.** The message names the file. The node still exits, because it must not join a cluster without that record.

**Cost.** None.

**Test.** `ClusterIdFileTest.aFullDiskIsReportedWithTheFile`.
