# A purge missed the deleted rows of a collection that was dropped during damage

**Found by** the independent tester of the store, with `purge_misses_drop_during_damage`. A collection was dropped during its purge, while another
collection had a lost segment. The purge exited with 0, and the deleted text remained.

**Cause.** `DroppedRows` could change its answer back. During the damage, a flush discarded the dropped collection's delete. After the damage, the
erasure's merge kept the collection's rows, and nothing showed any more that one of them had ended.

**Fix.** Every flush and merge discards a collection that was dropped while an erasure waited, as
[for the rewrite loop](erasure-rewrites-dropped-rows-in-loop.md), which also has the cost. A task reads the damage once, so its predicate cannot change back while it runs.

**Tests.** `CatalogHistoryTest.flushesAndMergesDiscardADropThatAnErasureAwaits` and `aTaskKeepsDiscardingADropAfterTheDamageHasEnded`.
