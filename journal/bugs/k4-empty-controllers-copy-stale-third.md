# Two empty controllers copied a third that was behind

**Found by** the developers, as a stated limit of 0.4.0. The independent tester of the operator's tools reproduced it.

**Symptom.** One controller missed a write, and the other two then lost their disks. The cluster returned the deleted document and counted as healthy.

**Cause.** This is a [rollback of the controllers](k14-controller-rollback.md). The Raft group cannot detect it: no member that had the entries is left.

**Fix.** That of the rollback: the other nodes' disks and the catalog backup name the last write, whether or not it was flushed. Asking the
operator whenever two members are empty was rejected, because a third that has every write is documented to be copied without a command.

**Test.** `ControllerRollbackTest.theStoreAloneProvesThatTwoEmptyControllersCopiedAThirdThatIsBehind`.

**Cost.** See the main entry. A running node that saw an idle cut which the third lacks must be restarted.
