# The cluster was reported healthy while the controller's memory limit refused all writes

**Found by** the independent tester of the Raft fixes. Writes and deletes got 429, but `wait-healthy` exited with 0, and the status showed nothing.

**Cause.** Only the write path read the mark of [that limit](log-metadata-exhausts-controllers.md).

**Fix.** The status has `controller_memory_low`. While it is true, `wait-healthy` waits, and the console shows "Writes refused".

**Tests.** `ControllerMemoryTest.theStatusReportsLowControllerMemory`, `ClusterHealthTest.reportsLowControllerMemory`, and the console's `states.test.js`.

**Cost.** A rolling restart that raises the controllers' heaps cannot use `wait-healthy` until the leader has the larger heap.

**Not done.** No metric or alert shows the limit or its approach.
