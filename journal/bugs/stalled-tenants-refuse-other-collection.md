# One stalled read in each of 256 collections refuses all other reads (open)

**Found by** the independent tester of the broker, with `stalled_tenants_refuse_other_collection`. Release 0.6.0 has it too.

**Symptom.** The only vector reader was paused, and 300 collections each sent a hybrid search before the broker noticed. Keyword searches of another collection got `overloaded` until those ended.

**Cause.** A class may exceed the full common limit only within its equal share, and that is below one read once as many classes have running reads as the limit allows.

**An attempt that failed.** Always starting the first read of a class passes the test, but removes the limit on thousands of small collections. Three cases of `ReadQueueTest` then failed, among them
the latencies in an overload and in a surge. The next thing to try is to stop counting a read while it waits for a silent reader. That changes the limit after every pause, so it needs the scenarios again.

**Test.** `ReadQueueTest.oneBlockedReadInEachOfManyCollectionsLeavesAnotherOneRead` is expected to fail.
