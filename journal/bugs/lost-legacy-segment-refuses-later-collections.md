# A lost segment of 0.3.0 refused later collections too

- **Found by** the independent tester of the operator's tools.
- **Symptom.** An upgrade from 0.3.0 found a segment's text file lost. Searches of a collection that was created afterwards got `unavailable`.
- **Cause.** A reader loaded a partition only after all its segments were migrated, and a lost one cannot be. The
  [fix for later collections](lost-segment-refuses-later-collections.md) was therefore not reached.
- **Fix.** A reader waits only for the segments that are not lost. It loads without the lost ones, refuses their collections, and keeps their cached files.
- **Test.** `LostSegmentTest.servesALaterCollectionBesideALostLegacySegment`.
- **Limit.** A patch or a versioned write still stops the partition's flushes until the segment is restored or its loss is accepted.
