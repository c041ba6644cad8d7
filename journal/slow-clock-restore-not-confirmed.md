# A second return to a backup with slow clocks does not release the nodes (open)

**Found by** the independent tester of the restore fixes.

**Symptom.** A cluster returns to one backup twice. The second time, the clocks are an hour behind and the indexer's disk is empty. Brokers and readers that kept
their disks go on waiting, so no search succeeds. Nothing is lost or answered wrongly. With the indexer's disk kept, the restore works.

**Cause.** The indexer confirms a restore with its clock, or with a value above the one on its own disk. Both are below the first confirmation, which the other disks
have recorded, so those nodes see a rollback to before it.

**Failed attempt.** We let a node accept any confirmation that differs from its recorded one. That releases the reader. But it also accepts controllers that were rolled
back to an earlier confirmation, which silently loses writes: `RollbackGuardTest.aRollbackToAnEarlierConfirmationIsRefused` fails with it.

**Not tried.** The waiting nodes could report their recorded confirmations, so that the indexer exceeds them. That misses a node that starts after the indexer.

**Test.** `RollbackGuardTest.anEmptyIndexerWithASlowClockConfirmsASecondReturnToABackup`, an expected failure.
