# The drop of one lost collection deleted its rows from a restored copy

**Found by** the independent tester of the runbooks (`restored_copy_loses_live_segments`), and then by the store's simulation. An old copy of the store was
restored, and two collections on different partitions were lost. One was dropped. Garbage collection deleted its segments while the other was still
listed, although the runbook keeps the copy until the last drop.

**Cause.** `DamageHold` derived the held collections from the current damage records, and a drop ends a collection's records. The simulation
could not see that: its check repeated the same rule, and it dropped all lost collections at once.

**Fix.** An earlier checkpoint also keeps each dropped collection, unless that one was dropped after the latest damage, and its partitions have had
no damage since the checkpoint. Such a collection was neither lost nor the predecessor of a lost one. Holding all dropped collections was rejected, because a lost
segment would again stop the erasure of other partitions.

**Cost.** The rows of a collection that was dropped shortly before the damage, or from a partition that has been repaired, stay until the last damage ends.
No erasure is confirmed meanwhile.

**Tests.** `StoreFaultSimulationTest.aRestoredCopyStaysRecoverableWhileItsCollectionsAreDroppedOneByOne` reuses names and drops one collection at a time; 5 of 25 seeds
failed. Its `RecoveryChecker` compares what each checkpoint recovers with the acknowledged writes, around every garbage collection of that class.
`DamageHoldTest.holdsADroppedCollectionUnlessItHasOutlastedTheDamageIntact`.
