# A lost segment refused its whole partition

**Found.** It was a stated limit of release 0.4.0.

**Cause.** A replica loaded all segments or none, and a flush of versions waited for any damaged segment.

**Fix.** Once a segment is lost, a reader loads the partition without the damaged segments, and refuses the collections and
snapshots that they affect. It reports no progress to the controller, so it never replaces a replica with the last copy, and
writes no checkpoint, because its patches of those collections are wrong. It reloads when the damage is resolved. A flush waits
only for damage in the collections of its conditional operations.

**Test.** `LostSegmentTest` and `AcceptedLossTest.flushesTheVersionsOfOtherCollectionsWhileASegmentIsLost`.

**Cost.** A replica is refused during that reload; [its peers wait](incomplete-replicas-reload-together.md).
Segments of over 128 collections have [their own entry](lost-segment-refuses-later-collections.md).
