# One collection's large requests refused another's large response (K50)

**Found by** the developers of 0.4.0. With 384 MiB of heap, 20 scans of one collection that waited for their `min_ts` got a 12 MB search of another refused with `overloaded`.

**Cause and fix.** Three shared resources did not distinguish collections.

| Resource | Before | Now |
|---|---|---|
| A broker's request memory | A request left only its own size free, so many small ones took nearly all. | It also leaves what its collection's other requests hold, up to a quarter. A collection's only request may grow into the overflow. |
| The permits for reader responses of any size | One queue, so a read waited behind a batch of 256. | Collections take turns, and one never has all of several permits. |
| A reader's last thread for long queries | It went to any flow without a thread, also to another flow of the collection that had the others. | It is for another collection. |

**Tests.** `StalledClientTest.waitingScansLeaveMemoryForAnotherCollectionsResponse`, `MemoryBudgetTest`, `LargeResponsePermitsTest` and `FairCallQueueTest`.

**Cost.** One collection's concurrent large requests get three quarters of the request memory.

**What remains.** Memory and threads are finite. A request that needs over a 24th of the heap can still wait while another collection holds its share and
the overflow. A broker with under 1 GiB of heap has one permit, so a read of a large document waits for one large response of each other collection. Long queries of
several collections wait for each other. `MemoryBudgetTest.oneCollectionLeavesMemoryForAnothersVeryLargeResponse` is an expected failure.
