# Large writes through nine brokers stopped a partition

**Found by** the developers, from a lead, and reproduced in process. Once a collection's backlog had 256 MiB, the reader refused its next request, and with it
the partition's log. All collections of the partition then went stale until the backlog had shrunk.

**Cause.** The bound assumed that write credits hold a collection long before it. Credits are per broker, and each broker admits two requests of any size.

**Fix.** The bound is gone. A backlog is on disk, counts towards the delta's limit, and is skipped once a manifest covers it, exactly like the runs that it becomes,
and those never had such a bound. A report that tells brokers of a full backlog cannot replace it, because each broker's first requests precede any report.

**Cost.** A replica that is slower than its peer uses disk for the difference, until the indexer has flushed those requests.

**Test.** `CollectionBacklogTest.requestsOfManyBrokersDoNotStopThePartition`.
