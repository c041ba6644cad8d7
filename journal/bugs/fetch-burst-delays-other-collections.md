# A burst of large gets delays other collections

**Found by** the independent tester of the memory fixes, with [the selection of attributes](selected-attributes-block-broker.md).

**How it shows.** On a new cluster whose nodes share 4 cores, 2,560 batched gets request 480 kB each. In three such bursts, 6 of 352 searches of another collection
got `deadline_exceeded`, with a maximum latency of 1.2 s. In the test, a search got `unavailable`, because no keyword replica served its snapshot for 1 s.

**Cause.** All collections share one stream between a reader and a broker, and a backlog blocked it in both directions.

- The reader sent all buffered results as one message, measured at up to 54 MiB. Each round of the other search, and the reader's progress, waited behind it.
- The reader read requests only while its output was ready. When it became ready, the backlog filled it again before that check, so the other search stayed unread.

**Fix.** A message ends at 1 MiB, and collections take turns of 256 KiB in it (`ResultQueue`). Whenever the broker has read some output, the reader
first asks for further requests. A broker that reads nothing still has none of its requests read. Mergers share this code.

**Failed attempts.** Readers no longer send unselected attributes, which does not help a get that selects them. With the bounded messages alone, two
of six bursts still failed a search. With both changes none of six did: the longest search took 0.4 to 0.6 s in a new cluster's first burst, and at most 0.15 s in later ones.

**Tests.** `FetchBurstTest` and `InboundStreamTest`.

**Cost.** More messages for large results. One result is never split, so a search can still wait for one large document of each collection.
