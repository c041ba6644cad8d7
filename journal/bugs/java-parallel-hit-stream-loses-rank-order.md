# A parallel stream of hits lost the rank order

**Found by** the independent testers of release 0.6.0 (`java_parallel_hit_stream_loses_rank_order`).
`streamHits(...).parallel().limit(5)` returned arbitrary hits.

**Cause.** The default spliterator of an `Iterable` is not `ORDERED`.

**Fix.** The iterables of search and scan pages have an ordered spliterator.

**Cost.** None.

**Tests.** `TidemarkClientTest.streamsOfPagesAndHitsAreOrdered`.
