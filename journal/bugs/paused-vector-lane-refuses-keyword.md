# Hybrid searches that wait for a paused vector lane refuse keyword searches

**Found by** the independent tester of the broker, with `paused_vector_lane_refuses_keyword`. Release 0.6.0 has it too.

**Symptom.** With all vector replicas of a partition paused, the collection's keyword searches and patches got `overloaded` until the waiting hybrid searches ended.

**Cause.** All modes shared the collection's read limit. Without completions it falls to 16, and the stalled searches held all of it.

**Fix.** `ReadClass` includes whether the read needs the vector lane, so the others have their own limit. Writes are limited while either class refuses reads.

**Cost.** A collection that floods both kinds of reads gets two shares of the common limit. The [scenario runs](../scenario-runs-of-0.7.0.md) precede this change.

**Test.** `StalledVectorLaneTest`.
