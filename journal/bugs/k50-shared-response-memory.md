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

**A slow download** (`n51_slow_download_refuses_large_response`) was such a case, [and now uses a file](n51-slow-download-refuses-large-response.md). These figures are from the code, for 448 MiB of heap; neither option was built.
A get of 50 MB reserves 103 MiB, above the 93 MiB that one request may hold of the capacity, so it keeps the only overflow until its last byte is sent.

- Releasing each document once it is sent frees the overflow only after 5 MiB or more, and the other request waits at most 5 s. The outcome would depend on the client's speed.
- Moving a complete response from the overflow into the capacity works only while it leaves the other collections their quarter, that is up to about 52 MiB. Two responses
  of 64 MiB and that quarter exceed the capacity and the overflow together.

A fix must therefore keep the response off the heap: in a temporary file, or by fetching while it is sent, which turns a reader's failure into a truncated response.
