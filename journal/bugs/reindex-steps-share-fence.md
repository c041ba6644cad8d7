# Two steps of a reindex shared one fence

**Found by** the independent tester of `reindex` (`reindex_steps_share_fence`). A delayed catch-up request and its retry ran on two brokers. The slower one
overwrote newer states in the copy, so an acknowledged upsert was lost and a deleted document returned.

**Cause.** A fence is the timestamp of its cut, and voids only records with a lower one. Two fences in one cut did not fence each other.

**Fix.** The controller refuses the second fence of a copy in one cut with `unavailable`, and the command retries. Entries of release 0.6.0 replay as before.
I rejected a counter in each record, which changes the log's format for the same effect.

**Cost.** One retry in that case.

**Tests.** `PublicationsTest.twoStepsShareAFenceOnlyInAnEntryOfAnEarlierRelease`, and the [simulation](../collection-identity.md#simulation).
