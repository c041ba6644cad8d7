# `backup --keep 7d` deleted backups that were a minute old

**Found by** the independent tester of the runbooks (`keep_deletes_backups_after_clock_skip`), after one start with a wall clock that was 8 days ahead.

**Cause.** The command subtracted `--keep` from the new checkpoint's timestamp, so a skip counted as age.

**Fix.** The checkpoint has the cluster's list of skips, and the command computes the limit in [running time](skip-expires-hidden-collection.md).

**Rejected.** Also requiring the age by the command's wall clock: on the controllers' machine that clock is wrong in the same way.

**Cost.** Backups outlast `--keep` by the time for which the whole cluster was stopped, and so does the deleted text in them.

**Test.** `BackupCopierTest.aSkipOfTheTimestampsExpiresNoBackup`.
