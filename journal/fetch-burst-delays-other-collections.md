# A burst of large gets delays other collections (open)

**Found by** the independent tester of the memory fixes, with [the selection of attributes](selected-attributes-block-broker.md).

**How it shows.** On a new cluster whose nodes share 4 cores, 2,560 batched gets request 480 kB each. In three such bursts, 6 of 352 searches of another collection
got `deadline_exceeded`, with a maximum latency of 1.2 s. In the test, a search got `unavailable`, because no keyword replica served its snapshot for 1 s.

**Cause.** Not established. With the same traffic between reader and broker, only the first of six bursts caused failures, and thread dumps showed no long task on the broker's
carrier threads. The other collection's calls probably wait behind the fetch responses, which a reader sends at once on its one stream to the broker.

**Tried.** Readers no longer send unselected attributes, which does not help a get that selects them.

**Test.** `FetchBurstTest` is an intermittent expected failure.
