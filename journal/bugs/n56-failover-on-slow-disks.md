# With slow fsyncs, a failover of the controllers takes over 2 s

**Status: partly fixed.**

**Found by** the independent tester of the log (`n56_failover_on_slow_disks`). With fsyncs of 200 ms, writes resumed 2.7 s or more after the loss of the controllers' leader.

**Cause.** The election and the first cut waited for a chain of fsyncs. The candidate and the voter each replaced their term file, which takes two. The new term's first entry repeats the
configuration, and its checksummed copy took two more.

**Fix.** The term file is padded to 64 bytes and overwritten in place, with one fsync. A file of another size is still replaced. The copy of the configuration is written only if the members
have changed. The successor now calls fsync six times through its first entry, and the voter adds one.

**Why this is safe.** Term and vote are still durable before any reply. A disk writes one sector atomically, and a corrupt term file was already
[repaired from the log](empty-or-missing-raft-file.md), under the recovery guard. An earlier configuration entry with the same members gives the same majorities.

**What remains.** On a busy machine, the script measured 3.21, 5.64 and 3.71 s before the change, and 2.19, 2.38 and 2.39 s after it. A run of the prototype passed, so one of its three
failovers took at most 2 s. The directory's fsync could run beside the entry's, and Ratis's own copy of the configuration could be skipped; neither was tried. A split vote repeats the election. Three of the six fsyncs create the new term's segment, which Ratis starts with each term.

**Cost.** None. The first term after an upgrade replaces the file.

**Tests.** `StorageSyncTest.failoverOfOneGroupFitsTwoSecondsOnSlowDisks` passes, and `failoverOfTheControllersFitsTwoSecondsOnSlowDisks` is expected to fail.
 `TermFileTest.failedWriteLeavesThePreviousTerm` has both kinds of write.
