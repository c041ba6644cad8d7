# One collection's large requests refused another's large response (K50)

**Found by** the developers of 0.4.0. With 384 MiB of heap, 20 scans of one collection that waited for their `min_ts` got a 12 MB search of another refused with `overloaded`.

**Cause and fix.** Four shared resources did not distinguish collections.

| Resource | Before | Now |
|---|---|---|
| A broker's request memory | A request left only its own size free, so many small ones took nearly all. | It also leaves what its collection's other requests hold, up to a quarter. A collection's only request may grow into the overflow. |
| The overflow for a request that exceeds that memory | One for the broker, so one collection could keep it from all others. | With 1 GiB of heap or more it is split in two, and a collection takes only one. |
| The permits for reader responses of any size | One queue, so a read waited behind a batch of 256. | Collections take turns, and one never has all of several permits. |
| A reader's last thread for long queries | It went to any flow without a thread, also to another flow of the collection that had the others. | It is for another collection. |

**Tests.** `StalledClientTest.waitingScansLeaveMemoryForAnotherCollectionsResponse`, `MemoryBudgetTest`, `LargeResponsePermitsTest` and `FairCallQueueTest`.

**Cost.** One collection's concurrent large requests get three quarters of the request memory. With a split overflow, one request may reserve 37% of the heap in place of 54%.

**Failed attempt.** A second full overflow for every heap size. With 384 MiB, a get of 42 MB then succeeded beside another collection's slow download of that size,
and the broker survived 72 concurrent large requests. But reservations could add up to the whole heap, so only the slack in the estimates prevented a crash.

**What remains.** Under 1 GiB of heap, half of the overflow does not hold the largest response, so there is one. A request that needs over a 24th of the heap
can then wait while another collection holds its share and the overflow: `MemoryBudgetTest.oneCollectionLeavesMemoryForAnothersVeryLargeResponse` is an expected failure.
Such a broker also has one permit, so a read of a large document waits for one large response of each other collection. Two collections together can hold both
overflows of a larger one, and long queries of several collections wait for each other, as P11 states.
