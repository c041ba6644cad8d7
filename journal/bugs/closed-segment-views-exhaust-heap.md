# Field views kept closed segments on the heap

**Found by** the independent tester of the core (`closed_segment_views_exhaust_heap`). With steady writes and filtered searches with
`search_fields`, a collection of 640 documents filled a reader's heap.

**Cause.** The process's cache held each view for an hour. A view references its segment's rows, attribute index and cached filters,
none of which the cache weighed.

**Fix.** A view belongs to its block, and becomes garbage with it. The cache holds only the weight and a weak reference to the
block, from which it removes an evicted view. I rejected invalidating on close, which a block is not told about. The caches of view
postings, prefixes and vocabularies reference no segment.

**Cost.** One more map lookup for each block of such a search.

**Test.** `FieldViewLifetimeTest.closedSegmentIsGarbageAlthoughItHadAView`.
