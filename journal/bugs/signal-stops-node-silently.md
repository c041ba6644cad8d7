# A signal stopped a node without a message, and `cluster up` reported no exit

**Found by** the review of error paths. After SIGHUP or SIGTERM, a log node exited in 0.1 s and logged nothing. That fits the one unexplained exit of the history check (N77), whose signal is unknown.

**Cause.** No shutdown hook logged, and `cluster up` watched its processes only while they started.

**Fix.** A hook logs the signal. It takes the name from the JVM's handler thread, because `sun.misc.Signal` causes a compiler warning that cannot be suppressed. `cluster up` prints the status of
each node that exits, which also covers SIGKILL.

**Cost.** A stop takes up to 2 s longer if standard error blocks.

**Tests.** `ProcessExitTest.namesTheSignal`, `NodeExitTest`.
