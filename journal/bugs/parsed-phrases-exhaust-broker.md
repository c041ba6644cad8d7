# The phrases of waiting searches exhausted a broker's heap

`parsed_phrases_exhaust_broker`. **Found by** the independent tester of the readers' and brokers' fixes. 150 hybrid searches with `"match": "filter"` and
a phrase of 260 kB waited for `min_ts`, and stopped a broker with 448 MiB of heap.

**Cause.** Such a query is parsed before admission, and its 5.5 MB of objects were missing from [the estimate](parsed-boosts-exhaust-broker.md).

**Fix.** Every search reserves 24 bytes for each byte of its query, which covers the objects before and after admission.

**Rejected.** Discarding the first parse leaves the admitted searches' phrases unreserved.

**Cost.** A query of 256 KiB reserves 6 MiB, so many of them wait for memory, or get `overloaded`, earlier.

**Test.** `ParsedRequestSizesTest.countsEveryTokenThatAQueryCanHave` failed without the fix.
