# `--keep` left the partial copies of killed runs

**Found by** the independent tester of the runbooks, with `keep_leaves_partial_copies`.

**Cause.** It spared every upload whose key the store still had, in case a concurrent run owned it.

**Fix.** It also aborts the uploads of complete objects, and those of checkpoints up to its own. A concurrent run whose upload fails then uses the complete object,
or reports the committed checkpoint.

**Cost.** None.

**Test.** `BackupCopierTest.deletesThePartialCopiesOfKilledRuns`.
