# `recover` needed a thread for each collection

**Found by** the independent tester of backups, with `recover_needs_thread_per_collection`: 1,300 collections under a limit of 1,024 tasks, and none was restored.

**Cause.** Every collection stayed open from the first partition to the last, with a thread that renewed its lease.

**Fix.** It restores 128 collections at a time. One scheduler for all leases would have left their renewals and buffers unbounded. The groups share the downloaded
partitions if those fit in a quarter of the temporary directory's free space.

**Cost.** Without that space, each group downloads its segments again.

**Test.** `BackupTest.aRecoveryOfManyCollectionsUsesABoundedNumberOfThreads`.
