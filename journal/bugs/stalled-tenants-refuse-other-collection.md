# One stalled read in each of 256 collections refused all other reads

**Found by** the independent tester of the broker, with `stalled_tenants_refuse_other_collection`. Release 0.6.0 has it too.

**Symptom.** The only vector reader was paused, and 300 collections each sent a hybrid search before the broker noticed. Keyword searches of another collection got `overloaded` until those ended.

**Cause.** A class may exceed the full common limit only within its equal share, and that is below one read once as many classes have running reads as the limit allows.

**An attempt that failed.** Always starting the first read of a class removes the limit on thousands of small collections. Three cases of `ReadQueueTest` then failed, among them
the latencies in an overload and in a surge.

**Fix.** While the common limit is full, the broker checks every 100 ms which classes are stalled: their oldest running read needs a partition without a responsive replica.
Those do not count when the limit is divided among the others. No limit, target or sample changes, and without such a partition the rule is the same as before.

**Cost.** The other collections still wait until the broker has noticed the reader's silence, and for up to 100 ms more. A reader that sends heartbeats but answers nothing is not silent, so its reads count.

**Tests.** `ReadQueueTest`: `oneBlockedReadInEachOfManyCollectionsLeavesAnotherOneRead` and `waitingReadsOfStalledCollectionsNeitherStartNorBlockAnothers`. The first was the expected failure.
It had no outage, so it could not tell stalled reads from an overload; it now has one.
