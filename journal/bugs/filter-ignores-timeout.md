# Readers evaluated a filter long after its timeout

**Found by** the independent tester of limits. Searches with 10,000 range conditions kept the readers busy for 15 s after their
responses, and another collection's searches timed out.

**Cause.** No evaluation of a filter checked the deadline, in a head or a segment. Nor did a scan that skipped deleted keys.

**Fix.** `CallExecutor` binds a `WorkMeter` to its thread. Filters and scans report their work to it, and it ends the call once that
has expired or is cancelled. The other calls of a vector batch then run again, one at a time.

**Cost.** One lookup of a scoped value for each condition and each block of rows, or each row of a head without an index. Not measured.

**Test.** `CallExecutorTest`.
