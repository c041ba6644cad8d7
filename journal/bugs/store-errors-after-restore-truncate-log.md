# Store errors after a restore truncated the log

**Found by** the independent tester of the operator's tools.

**Symptom.** S3 answered 503 for 10 s when the indexer started on a restored copy, and 2,001 rows were lost.

**Cause.** A failed listing allowed the first flush. An empty flush needs no store request, and it released the log before any damage
was recorded.

**Fix.** A flush releases nothing, and the indexer reports only an inventory whose every request succeeded; see [the main
entry](recent-backup-after-backlog.md).

**Test.** `LogRetentionTest.neitherAnOutageNorAFlushAgesTheLogWithoutAnInventory`; `StoreInventoryTest` checks that a failed inventory
is not reported.

**Cost.** The log grows while the store cannot be listed.
