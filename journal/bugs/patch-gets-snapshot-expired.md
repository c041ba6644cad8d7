# A patch got `snapshot_expired`

**Found by** the independent tester of the readers, with a reader that was paused for longer than `snapshot_retention`.

**Cause.** `PatchGuard` passed on the expiry of its own snapshot, which is not retryable.

**Fix.** It is `unavailable`, like any other failure to read the documents. Nothing has committed at that point. There is no cost.

**Test.** `PatchGuardTest.expiryOfTheChecksSnapshotIsRetryable`.
