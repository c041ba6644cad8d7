# A lost segment of over 128 collections refused all collections

**Found** by an independent tester of the operator's tools. A collection that was created after the segment got 503, and its versioned write
stopped the partition's flushes.

**Cause.** The manifest listed at most 128 collections of a segment. Readers, flushes and `recover` took a missing list for every id.

**Fix.** Every new segment lists all of its collections, as a bitmap if they are many and dense. For a segment of an earlier release without
a list, the catalog decides: a collection that was created after its range is not in it. No more is known about such a segment.

**Test.** `AcceptedLossTest.aLostSegmentOfManyCollectionsBlocksNoOtherCollection` and
`LostSegmentTest.servesACollectionThatWasCreatedAfterALostSegmentWithoutACollectionList`.

**Cost.** By calculation, a segment's manifest entry grows by at most 12.5 kB with 100,000 collection ids.

**Segments of earlier releases** kept that risk until their next merge. The migration gives those of 0.3.0 a list, and `MergePolicy` now rewrites each of 0.4.0
that has none, once, when no other merge is due. The test is `AcceptedLossTest.addsTheCollectionListToASegmentOfAnEarlierRelease`.

**No fix is possible** if the rows file is lost before that rewrite. Take two histories that differ in whether one delete of the segment is in collection A or B.
Only the rows file has deletes, and the log is truncated, so nothing that remains names the collection. Serving either one would return a deleted document in one
of them. `LostSegmentTest.servesAnEarlierCollectionThatIsNotInALostSegmentWithoutACollectionList` is that case, and is an expected failure.
