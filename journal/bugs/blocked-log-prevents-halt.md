# A fatal failure did not stop a node whose standard error blocked

**Found by** the review of error paths. The process still ran 8 s after the failure. A stalled disk can cause both the failure and the blocking.

**Cause.** The node logged on the thread that was to halt it.

**Fix.** Another thread logs, and the node halts after at most 2 s. I first chose a virtual thread, but a busy broker can occupy all carriers, and the message would be lost.

**Cost.** The message is lost if standard error blocks for longer.

**Test.** `ProcessExitTest.haltsWhileStandardErrorBlocks`.
