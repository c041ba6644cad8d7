# An unreadable object stopped all flushes of an indexer

**Found** by reading the indexer, and reproduced in a test: another partition's `flushed_ts` stood still for the whole minute.

**Cause.** A flush of patches or versions reads the older segments. A failed download is not damage, so the partition stayed in the log buffer,
which all partitions share, and filled it.

**Fix.** If a flush cannot open an older segment while the buffer is full, its partition leaves the buffer for two flush intervals and 2 s.
No event tells when the object is readable again, so it then retries. The indexer still reports the stall, so another can take over.

**Test.** `UnreadableObjectTest`.

**Cost.** Each retry reads a buffer of the partition's log again, and the other partitions wait for that.
