# Long queries exhausted the heap of a reader with many segments

**Found by** the independent tester of the readers (`long_query_exhausts_heap`): six searches of 8,192 words on about 300 segments.

**Cause.** A search kept an object for each term in each block until its end, and nothing counted them.

**Fix.** A lookup charges each block's postings to a budget: 16 MiB for itself, and an eighth of the heap for all searches. A block
without room is *transient*: each step looks its terms up again and releases them before the next block. I rejected waiting or
refusing, because a search within the limits would then never be answered on a large reader. I also rejected a cache with automatic
eviction, because scans read the postings of field views by address, so they must be released at known points.

**Cost.** Beyond the budget, a search looks up its terms two or three times, and a sorted one once more for each hit.

**Tests.** `LongQueryTest.holdsAFixedAmountOfHeap` measures the live heap during plain, counting and sorted searches (78 MB before,
under 32 MiB now), and `.equalsNaiveScorer` checks the results of transient blocks.
