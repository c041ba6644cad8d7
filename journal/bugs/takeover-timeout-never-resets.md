# An indexer's takeover timeout never fell again

**Found by** reading [the fix for N33](returned-indexer-stops-flushes.md), and reproduced in process.

**Cause.** Each conflict with another process of the same name and address doubled the timeout, for the life of the process. After eight unrelated conflicts,
the next one stopped the flushes for an hour, even if the other process had ended at once.

**Fix.** The doubling starts again from 30 s once an hour has passed since the last delay ended.

**Cost.** Two processes whose conflicts are over an hour apart abort one attempt each time, as they did before.

**Test.** `TakeoverDelayTest.timeoutDoublesAfterARecentDelayButNotAfterAnOldOne`.
