# After a restart of the controllers, a duplicate stopped the original

**Found by** the independent tester of the leads (`duplicate_stops_original_after_restart`).

**Cause.** A name belonged to the first process whose heartbeat reached the new controller process.

**Fix.** Heartbeats carry the process's uptime. Until a controller has seen a name change owners, a process that is over 2 s older takes it. The replicated address would not do,
because a new leader can commit the duplicate's before the original reconnects.

**Cost.** A node that lost its name during a pause regains it if it resumes just as the controllers have restarted. Its successor then exits.

**Tests.** `NodeRegistryTest.theOlderProcessKeepsItsNameIfADuplicateConnectsFirst` and `theOlderProcessDoesNotRegainANameThatItLostWhileSilent`.
