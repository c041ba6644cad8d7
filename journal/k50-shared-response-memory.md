# One collection's large requests refused another's large response (K50)

**Found by** the developers of 0.4.0. With 384 MiB of heap, 20 scans of one collection that waited for their `min_ts` got a 12 MB search of another refused with `overloaded`.

**Cause and fix.** Four shared resources did not distinguish collections.

| Resource | Before | Now |
|---|---|---|
| A broker's request memory | A request left only its own size free, so many small ones took nearly all. | It also leaves what its collection's other requests hold, up to a quarter. A collection's only request may grow into the overflow. |
| The overflow for a request that exceeds that memory | One for the broker, so one slow download of 42 MB got a get of another collection refused. | There are two, and a collection takes only one. |
| The permits for reader responses of any size | One queue, so a read waited behind a batch of 256. | Collections take turns, and one never has all of several permits. |
| A reader's last thread for long queries | It went to any flow without a thread, also to another flow of the collection that had the others. | It is for another collection. |

**Tests.** `StalledClientTest.waitingScansLeaveMemoryForAnotherCollectionsResponse`, `MemoryBudgetTest`, `LargeResponsePermitsTest` and `FairCallQueueTest`.

**Cost.** One collection's concurrent large requests get three quarters of the request memory. Large requests can reserve half of the heap in place of a third.
A broker with 384 MiB survived 72 concurrent gets of 42 MB, writes of 16 MB, searches with 8 MB filters and scans on three collections.

**Limits.** Memory and threads are finite, as P11 states. Two collections together can hold both overflows, and an overflow is a sixth of the heap, so a request
that needs more can wait for one other collection. A broker with under 1 GiB of heap has one permit, so a read of a large document waits for one large
response of each other collection. Long queries of several collections wait for each other.
