# After a reader's restart, no erasure completed

**Found by** the independent tester of the operator's tools. Once any erasure had run, a purge after a restart waited for the reader without end.

**Cause.** The plan still had the last erasure, so `CacheErasureTracker` began a check before the reader had replicas. It took the cached current
segments for replaced ones, and waited for their deletion.

**Fix.** A new replica restarts the check. That also covers an assignment that arrives late, and previous runs that a new replica moves, which looked deleted.

**Test.** `ReaderErasureTest`.

**Cost.** An erasure also waits for a replica that begins to load during its check.
