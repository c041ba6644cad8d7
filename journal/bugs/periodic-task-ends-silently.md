# A failure ended a periodic task without a message

**Found by** the review of error paths, by reading. An `Error` would have ended a broker's proofs of freshness, or a log node's reports, compaction or erasure. Any exception would have ended a reader's scrub.

**Cause.** `scheduleWithFixedDelay` keeps the failure in a future, which bypasses the uncaught exception handler.

**Fix.** `PeriodicTasks` passes an error to that handler, which halts the node. It logs an exception and runs the task again. The review suggests a halt for those too, but a reader
should not stop because one scrub failed.

**Cost.** None.

**Test.** `PeriodicTasksTest`.
