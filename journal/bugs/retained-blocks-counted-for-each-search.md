# A block that several searches retained was counted for each

**Found by** reading the fix for `long_search_blocks_reader`, and reproduced in process.

**Cause.** New reads wait while the index blocks exceed their budget, not counting those that running searches retain. Each search added its own blocks to that sum,
so concurrent searches of the same postings let the other blocks exceed the budget by their overlap before any read waited.

**Fix.** An extent counts the reads that retain each of its blocks, and the sum changes only with the first and the last.

**Cost.** A map lookup for each retained extent at a renewal, which happens only during eviction.

**Test.** `ResidentFileTest.blockThatSeveralReadsRetainCountsOnce`.
