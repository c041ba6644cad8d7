# One collection's waiting searches refused another's

**Found by** the independent tester of the clients. Searches with large filters that waited for a `min_ts` took the request memory. With `--permits`,
64 waiting batches took all permits for batched requests.

**Cause.** The wait for a snapshot precedes admission control, and the limits before it had no share for each collection. [K50](k50-shared-response-memory.md)
gave one to the memory of large requests. The memory of small requests, the batch permits and the connections still had none: a connection
whose request is waiting is never closed.

**Fix.** All are a `SharedQuota`; see [the invariant](batched-small-responses-exhaust-broker.md).

**Tests.** `StalledClientTest.waitingBatchesLeavePermitsForAnotherCollection`, `waitingSearchesLeaveConnectionsForAnotherCollection`, and `MemoryBudgetTest`.

**Cost.** One collection can use three quarters of a broker's connections and batch permits at once.
