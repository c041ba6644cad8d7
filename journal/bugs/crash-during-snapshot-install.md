# A crash during a snapshot installation kept a member out

**Found by** the independent tester of the log. A node that was killed just after the leader's snapshot appeared in its directory
ran again, but its shard stayed `degraded`.

**Cause.** Ratis publishes the snapshot before it deletes the old open segment, and at a start it never deletes an open segment. The next
append then left a gap in that segment and was refused. The publication is also two renames, and a crash between them left no snapshot
directory, which failed every start.

**Fix.** The [invariant that the log continues the snapshot](stale-entries-below-snapshot.md) is restored at each start.
`StorageRepair` also undoes the first rename.

**Tests.** `SnapshotContinuityTest.startDiscardsALogThatDoesNotContinueTheSnapshot` and
`crashBetweenTheRenamesOfAnInstallationKeepsTheFormerSnapshot`. There is no further cost.
