# Boosts on long arrays held a broker past the timeout

`boost_on_arrays_blocks_broker`. **Found by** an independent tester. One search with 16 decay boosts on arrays of 20,000 integers kept a broker from answering anything.

**Cause.** Reranking ran on the request's virtual thread without a deadline check. It parsed the attributes again for each boost, and built an object for each element.

**Fix.** `boosts` and `collapse` read attributes only through `SnapshotRead.visitAttributes`, which checks the deadline for each document and moves 16 KiB or more
to the collection's page threads. A document is parsed once, and a decay reads the primitive list. The values that `collapse` keeps are now reserved in the
request's memory. A long list of candidates for `typos` is ranked on those threads too.

**Cost.** A large window takes a change of threads, and can get `overloaded` while its collection's page threads are busy.

**Test.** `RerankingThreadTest.longArraysAreReadOnTheCollectionsPageThreads`.
