# Purges waited for ever if one started in the cut of a reindex's switch

**Found by** the independent tester of the core (`purge_at_reindex_switch_never_completes`).

**Cause.** Purges of one cut are combined. The restart of an earlier purge was combined with the new one, and so took back the id of the copy that had just ended.

**Fix.** At the end of each cut, a purge awaits only collections that are still hidden. That also frees the purges that release 0.6.0 left waiting. It has no cost.

**Test.** `ErasuresTest.purgesCompleteIfOneStartsInTheCutThatEndsAHiddenCollection`.
