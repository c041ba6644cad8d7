# The drop of one lost collection deleted its rows from a restored copy

**Found by** the independent tester of the runbooks (`restored_copy_loses_live_segments`), and then by the store's simulation. An old copy of the store was
restored, and two collections on different partitions were lost. One was dropped. Garbage collection deleted its segments while the other was still
listed, although the runbook keeps the copy until the last drop.

**Cause.** `DamageHold` derived the held collections from the current damage records, and a drop ends a collection's records. The simulation
could not see that: its check repeated the same rule, and it dropped all lost collections at once.

**Fix.** This was the third gap in a list of what to hold, so the rule is now the inverse: an earlier checkpoint loses a segment only if its partition has no damage and
all of its collections are live and need nothing from that checkpoint. That replaces the cases for predecessors and reindex sources, which are dropped collections. My first
version also released a collection that was dropped after the damage, from partitions that had had none; it was one more case, and I removed it. Holding all objects was rejected, because
a lost segment would again keep the deleted documents of other partitions (`n27_lost_segment_stops_erasure`).

**Cost.** The rows of any dropped collection that an earlier checkpoint has stay until the last damage ends. Its erasure waits, and names the damage.

**Tests.** `StoreFaultSimulationTest.aRestoredCopyStaysRecoverableWhileItsCollectionsAreDroppedOneByOne` reuses names and drops one collection at a time; 5 of 25 seeds
failed. Its `RecoveryChecker` compares what each checkpoint recovers with the acknowledged writes, around every garbage collection of that class.
`DamageHoldTest.holdsADroppedCollectionButNotAnIntactOne`.
