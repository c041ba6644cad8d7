# A lost segment refused its whole partition

**Found.** It was a stated limit of release 0.4.0.

**Cause.** A replica loaded all segments or none, and a flush of versions waited for any damaged segment.

**Fix.** Once a segment is lost, a reader loads the partition without the damaged segments, and refuses the collections and
snapshots that they affect. It reports no progress to the controller, so it never replaces a replica with the last copy, and
writes no checkpoint, because its patches of those collections are wrong. It reloads when the damage is resolved. A flush waits
only for damage in the collections of its conditional operations.

**Test.** `LostSegmentTest` and `AcceptedLossTest.flushesTheVersionsOfOtherCollectionsWhileASegmentIsLost`.

**Cost.** The partition is refused during that reload. A segment of over 128 collections still affects all of them, and one of
release 0.3.0 its whole partition.
`servesACollectionThatWasCreatedAfterALostSegmentWithoutACollectionList` is expected to fail.
