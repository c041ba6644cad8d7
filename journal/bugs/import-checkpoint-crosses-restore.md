# An import succeeded without the rows that a backup lacked

**Found by** the independent tester of the clients. An import stopped after 999 rows, and the cluster returned to an earlier backup.
The resumed import skipped those rows and exited with 0.

**Cause.** A checkpoint named its target only by name and `created_ts`, which a restore keeps. An import that kept running through a restore had the same gap.

**Fix.** The checkpoint has the last commit timestamp. The import asks the change feed whether that timestamp was skipped or an accepted loss followed it, and fails if so.
It asks when it resumes, at its end, and before it advances that timestamp by 1 s or more. The end of `log_retention` has the same error code, so the message decides.

**Test.** `ImportOutageTest`. With this fix's changes to `BatchWriter`, `CheckpointedWriter` and `CollectionImport` reverted,
`resumesAfterARestartButNotAfterARestore` and `runningImportFailsAfterARestore` failed.

**Cost.** A read of one change at each of those points. A checkpoint of an older release has no timestamp, and resumes unchecked.
The check at first [missed most accepted losses](import-misses-accepted-loss.md), and [stalled on a slow link](import-restore-check-downloads-feed.md).
