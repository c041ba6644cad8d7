# Damage below the snapshot kept a member out

**Found by** the independent tester of the log. After one flipped bit in the open segment, in an entry that the snapshot covers, the node
ran but its shard stayed `degraded`.

**Cause.** The repair truncated the segment at the damage, so the log ended below the snapshot, and Ratis refused the next entry as a gap.

**Fix.** `LogRepair` checks [that the log continues the snapshot](stale-entries-below-snapshot.md) after that truncation, and deletes the
segment. The entries after the damage are lost as on an old disk, which the recovery guard covers.

**Test.** `SnapshotContinuityTest.memberRejoinsAfterDamageBelowItsSnapshot`. There is no further cost.
