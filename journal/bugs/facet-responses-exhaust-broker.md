# Facets exhausted a broker's heap

**Found by** the independent tester of the clients. Seven batches of searches with 16 facets of 1,000 values, downloaded at 2 MB/s, stopped a broker with 1 GiB of heap.

**Cause.** A search reserved its documents and annotations, but nothing for its ranking or its counts. Finished searches of a batch hold no admission permit, so nothing bounded them.

**Fix.** Before it asks the readers, a search reserves its query terms, its rank window and, with facets, one reader response of 1.5 MiB. After ranking it adjusts
the reservation to its hits and counts (`SearchSizes`). A hybrid page no longer refers to its whole window. See [the invariant](batched-small-responses-exhaust-broker.md).

**A failed attempt.** With only this change, no search of the batch in `LimitsTest.largestFacets` succeeded. The one with the permit for large responses
waited for memory, which the others held while they waited for that permit. The holder of a permit now takes the overflow. Scans and gets use the same path.

**Test.** `StalledClientTest.unreadFacetsExhaustNoHeap`.

**Cost.** By these sizes, a collection runs at most about 170 searches with facets at once for each GiB of a broker's heap. Further ones wait for up to 5 s.
