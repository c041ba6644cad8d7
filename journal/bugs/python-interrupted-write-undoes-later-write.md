# An interrupted Python write overwrote the client's later write

**Found by** the independent tester of the clients (`python_interrupted_write_undoes_later_write`). A signal handler's exception ended a write that a paused
broker held. The next write of the id did not wait, and the interrupted one committed after it.

**Cause.** The client recorded the pending deadline only for a `TidemarkError`. The Java client likewise did so only for its own exception type.

**Fix.** Both clients track the deadline of the attempt in flight, clear it only on a response that settles the attempt, and record what is left in a `finally` block.

**Cost.** After any other exception, the next write of those ids waits for the deadline. In Python that includes a body that could not be encoded.

**Test.** `test_transport.py`, `test_writes_id_of_interrupted_write_only_after_its_deadline`. No test raises an `Error` inside the Java transport.
