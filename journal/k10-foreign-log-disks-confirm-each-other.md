# Two foreign log disks without an id confirmed each other

**Found by** the developers, while they designed [cluster identity](cluster-identity.md).

**Symptom.** Two members of a shard started on another cluster's log disks of release 0.3.0. Both adopted this cluster's id, and were a majority of the shard.

**Cause.** A shared writer id proves that two copies come from one cluster, but not from which.

**Fix.** `CutAgreement` first compares the disk with the controllers' retained cuts. The last entry of a range must have the range's term, and a commit
deadline within the 4 s after its commit timestamp. A disk on which most such entries differ is refused. One on which most agree waits for its
foreign peers to be replaced, instead of exiting with the advice to empty it.

The controllers of 0.3.0 stored no random value of the log, so there is no exact proof. Two foreign disks still pass if no retained cut names an entry of
theirs, or if their cluster wrote the same indexes in the same terms within the same 4 s.

**Test.** `ClusterIdentityTest.twoForeignLogDisksWithoutIdFilesDoNotConfirmEachOther`.

**Cost.** A log node without an id reads its log twice, once in its life. Its own disk is refused if most retained writes were void; the message names the remedy.
