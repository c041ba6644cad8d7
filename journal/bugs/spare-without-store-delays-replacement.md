# A spare reader that could not download held up a replacement

**Found** as a lead from the code, and reproduced in process.

**Cause.** A reader [reported a failing installation](reader-without-store-refuses-writes.md) only for a partition that it already served. The controller took a new
replica's failures for a long download, and tried another spare only after 30 times `replica_timeout`.

**Fix.** A loading replica is reported too, but only while it keeps failing or is blocked. One failure during a long download therefore does not start it again elsewhere.

**Not covered.** The report still needs a newer manifest, as evidence that the store works for others. A partition without flushes waits as before, and its delta does not grow
unless indexing has stopped too.

**Tests.** `StalledReplicaTest.reportsThePartitionsThatItCannotLoad` and `InstallationProgressTest`.
