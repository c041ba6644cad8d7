# A repeated `PUT` failed after a recovery

**Found by** the independent tester of backups, with `recover_breaks_repeated_put`. After `set-partitions` and `recover`, the `PUT` that had created the collection got 409.

**Cause.** An omitted `partitions` matched an earlier default only for a reindexed collection, or one whose id preceded the raise.

**Fix.** It matches every collection that got its name by a publication, since the program that sends the `PUT` did not choose that count. A collection that a `PUT`
created with an explicit count still differs. The command changes no state either way, so old log entries replay as before.

**Cost.** None.

**Test.** `CatalogTest.anOmittedPartitionCountMatchesAPublishedCollection`.
