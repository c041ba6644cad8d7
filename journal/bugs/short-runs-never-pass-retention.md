# Short runs never passed a retention

**Found by** the independent tester of the earlier leads (`short_runs_never_pass_retention`). After a stop of 12 hours, a `dev` that was restarted every 15 s never passed its
retention of 40 s, so a purge did not complete.

**Cause.** The state kept one sum of skips, added to it while each run was shorter than the retention, and subtracted all of it from every limit.

**Fix.** `SkipLog` keeps each skip, and `RunningTime.subtractAge` subtracts only those above the limit. Beyond 1,024 skips the two oldest are summed, which can only
make a timestamp seem younger. The first new entry starts the list from the old sum and from the skips that the epochs show. An inventory that began before a skip now counts too.

**Cost.** The epoch history has one more range for each skip.

**Tests.** `TimestampSkipTest`, `TimingSimulationTest` (`RetentionsPass`).
