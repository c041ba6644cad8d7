# Each failed start of a member leaked its write buffer

**Found by** the independent tester of the log. After ten attempts to open a shard with an unreadable segment, direct memory was
exhausted, and the node stayed out of the shard when the file was back.

**Cause.** Ratis does not close a log whose `open` throws. The log's cache eviction thread is already running, and keeps its 34 MiB direct buffer
reachable. A start that moved a corrupt directory aside leaked one buffer too.

**Fix.** `RatisInternals.startServer` interrupts that thread after a failed start, and the garbage collector frees the buffer. Exiting
would have been simpler, but one shard's file would then take the node out of its other groups.

**Test.** `MemberStartTest.failedStartsReleaseTheirWriteBuffers`. There is no cost.
