# `import` counted skipped rows as imported

**Found by** the independent testers of release 0.6.0 (`import_counts_skipped_rows`). It happened after a write with an unknown
outcome.

**Cause.** Every row with the stored version was attributed to the unknown attempt.

**Fix.** The stored document must also have changed since a timestamp from before the batch: the import's last commit, or the cluster's
latest timestamp. Another writer's change at the same version in that interval still counts as the import's.

**Cost.** One read before each queue's first versioned batch.

**Tests.** `VersionedImportTest.countsOnlyTheRowsThatAnAttemptWithAnUnknownOutcomeWrote`.
