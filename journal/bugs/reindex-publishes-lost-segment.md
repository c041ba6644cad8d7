# A reindex replaced an intact collection with a lost copy

**Found by** the independent tester of the operator's tools (`reindex_publishes_lost_segment`). The store lost the copy's objects after their upload. After a
restart of the cluster, the command switched, and the collection was unreadable.

**Cause.** Only the wait for the readers stood between a damaged load and its publication, and the controller forgets their reports when it restarts.

**Fix.** The entry that publishes checks the manifests. It refuses a collection with a damaged segment, if that is hidden or would replace another.
The segment of a reindex is now also [repaired from its source](n2-reindexed-rows-not-repaired.md).

**Cost.** `replace`, `reindex`, `recover` and `bulk-load` can get `unavailable` during a repair.

**Test.** `BulkLoadsTest.aLoadWithADamagedSegmentIsNotPublished`.
