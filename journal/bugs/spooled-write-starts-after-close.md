# A write of a batch started after its client had closed the connection

**Found by** the independent tester of the broker's fixes (`spooled_write_starts_after_close`). No release had this trigger. A write without `commit_deadline_ts` waited for memory in
[a temporary file](n50-mixed-batch-waits-for-first-collection.md). Its client closed the connection and wrote the document again, and the abandoned write then overwrote that.

**Cause.** A batch probes its client once, before its response begins, and every write used that result however late it started. A write that waited for a parser had the same gap.

**Fix.** Each write also tests, when it starts, whether the connection has ended since the probe.

**The rest** (`half_closed_batch_starts_after_close`, found by the tester of this fix). Once a client has shut down its output, its close is invisible. The probe of such a client now holds for 250 ms.

**Cost.** A client that shuts down only its output gets `unavailable` for the batch's writes that start later than that, or after a shutdown that follows the probe.

**Test.** `SpooledWriteTest.aCloseAfterTheCheckOfTheBatchStopsItsWaitingWrite` and `theProbeOfAHalfClosedConnectionAdmitsNoLaterWrite`, which failed before.
