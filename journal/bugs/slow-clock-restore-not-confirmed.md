# A second return to a backup with slow clocks did not release the nodes

**Found by** the independent tester of the restore fixes.

**Symptom.** A cluster returns to one backup twice. The second time, the clocks are an hour behind and the indexer's disk is empty. Brokers and readers that kept
their disks go on waiting, so no search succeeds. Nothing is lost or answered wrongly. With the indexer's disk kept, the restore works.

**Cause.** The indexer confirms a restore with its clock, or with a value above the one on its own disk. Both are below the first confirmation, which the other disks
have recorded, so those nodes see a rollback to before it.

**Failed attempt.** We let a node accept any confirmation that differs from its recorded one. That releases the reader. But it also accepts controllers that were rolled
back to an earlier confirmation, which silently loses writes: `RollbackGuardTest.aRollbackToAnEarlierConfirmationIsRefused` fails with it.

**Fix.** The controllers record the timestamp of a confirmation. Controllers that start on old disks begin a new epoch, so a confirmation in the current
epoch followed every rollback. A waiting node that finds one raises the version above its own, which also releases the nodes that start later.

**Cost.** One field in the epoch history, and one command per such node.

**Open.** A node still waits if the controllers elect a leader between the indexer's start and that of the first node with the higher version. After a restart of
the controllers, it cannot tell this from a rollback to a copy of an earlier return. Starting the node on an empty disk, as its message says, ends the wait.

**Test.** `RollbackGuardTest.anEmptyIndexerWithASlowClockConfirmsASecondReturnToABackup`. The open case is
`aConfirmationWithASlowClockReleasesANodeAfterARestartOfTheControllers`, an expected failure.

**Later.** Release 0.6.0 [replaced this](../rollbacks-and-foreign-disks.md).
