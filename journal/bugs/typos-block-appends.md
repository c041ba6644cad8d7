# A search with `typos` blocked the thread that applies the log

**Found by** the independent tester of the readers, by reading, and reproduced only in process. While a search compared one word's patterns with a head block's terms, an append
to that block waited, and with it the log of every collection on that subscription.

**Cause.** `HeadBlock.findSimilarTerms` held the monitor of `appendRow` for the whole comparison.

**Fix.** The vocabulary has its own lock. The monitor is held only to copy the terms that are new since the last correction.

**Cost.** None. The delay before the fix was not measured.

**Test.** `HeadBlockTest.searchForSimilarTermsDoesNotBlockAnAppend`.
