# A lost segment of release 0.3.0 stopped all flushes of its indexer

**Found.** The independent tester of the operator's tools sent versioned upserts to a partition whose migration had found a lost
file. Another partition did not flush for 30 s.

**Cause.** A flush that waited for a migration left its partition in the shared log buffer, which it filled.

**Fix.** The partition leaves the buffer until its segments are migrated, as it does for a damaged segment.

**Test.** `AcceptedLossTest.aLostLegacySegmentBlocksNoOtherPartition`.

**Cost.** The indexer subscribes to the log again whenever such a partition leaves or returns.
