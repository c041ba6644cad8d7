# A controller outage stopped a reader that was checking its store

**Found by** the independent tester of histories under faults (`controller_outage_stops_reader`). The reader exited with an `UncheckedExecutionException` after 5 s without a leader.
The same exception skipped the retry handling of the indexer's inventory.

**Cause.** `ControllerCalls.awaitResult` promised an `IOException`, but Guava's `getChecked` wraps a runtime exception unchecked, and every failure of the controller's client is one.

**Fix.** It throws `IOException` for those. All its callers already declare or retry that, and none caught the unchecked form. The other blocking calls of the controller use `get`,
whose failure is checked, except for the log's cleaner, whose scheduler catches everything. It costs nothing.

**Test.** `ControllerCallsTest`.
