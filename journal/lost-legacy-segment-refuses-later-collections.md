# A lost segment of 0.3.0 refuses later collections too (open)

- **Found by** the independent tester of the operator's tools.
- **Symptom.** An upgrade from 0.3.0 found a segment's text file lost. Searches of a collection that was created afterwards got `unavailable`.
- **Cause.** A reader loads a partition only after all its segments are migrated, and a lost one cannot be. The
  [fix for later collections](lost-segment-refuses-later-collections.md) is therefore not reached.
- **Fix.** None was attempted.
- **Test.** `LostSegmentTest.servesALaterCollectionBesideALostLegacySegment` is expected to fail.
