# Small chunked searches refused those of another collection

**Found by** the independent tester of the clients. Four chunked searches of 20 kB waited for a `min_ts`, and the same search of another collection got `overloaded`.

**Cause.** A chunked body from 16 KiB reserved 64 MiB, and kept that until its response was sent.

**Fix.** The reservation grows with the body, for 256 KiB, 4 MiB and 16 MiB, and shrinks to the real size once that is known. Few steps matter, because
uploads that have filled the memory together can only grow one at a time, through the overflow.

**Tests.** `StalledClientTest.waitingChunkedSearchesLeaveMemoryForAnotherCollection` and `MemoryBudgetTest.shrinkingReservationReturnsTheOverflow`.

**Cost.** A large chunked upload can get `overloaded` after up to 4 MiB instead of after 16 KiB.
