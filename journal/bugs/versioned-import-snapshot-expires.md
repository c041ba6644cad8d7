# A reader outage stopped an import with versions

**Found by** the independent tester of the clients. After the keyword readers were paused for longer than `snapshot_retention`, the import failed with `snapshot_expired`.

**Cause.** `BatchWriter` reads a batch back at its commit timestamp, which expired during the retries.

**Fix.** It writes such a batch again, for up to 10 minutes, and reads it at the new timestamp.

**Test.** `ImportOutageTest.repeatsABatchWhoseSnapshotHasExpired`. With the change to `BatchWriter` reverted, it fails with `snapshot_expired`.

**Cost.** The change feed has that batch twice. Its rows that were already stored at their version count as imported.
