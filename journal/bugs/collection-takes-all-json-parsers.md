# One collection could take all of a broker's JSON parsers

**Found by** the developers, from a lead. While one collection parsed as many bodies of over 32 KiB as it had permits, another's large body waited for one of them to end.

**Cause.** The pools for reads and for writes had as many threads as one collection has permits. Only the pool for query text had a spare one.

**Fix.** One function creates all three pools, each with a spare thread.

**Cost.** Two more threads.

**Test.** `LargeRequestParserTest.oneCollectionLeavesAThreadForTheOthers`, which failed for both pools.
