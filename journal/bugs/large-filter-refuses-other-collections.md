# One search with a very large filter got other collections' reads refused

**Found by** the developers, with the first run of `LimitsTest.everyDocumentAndFilterFieldAtItsLimit`. During searches with filters of up to 15 MiB, another
collection's search got `overloaded`: "The reader's queue has no memory for this collection".

**Cause.** The queue admitted a call without regard to its size, and charged it eight times its bytes. That exceeded the queue's whole memory with 448 MiB of heap,
so every flow had more than remained.

**Fix.** A call that would take over half of the free memory is not charged, and only one such call may wait. The bound stays the limit plus one call.
Refusing such calls would refuse requests within the documented limits.

**Cost.** A second such call gets `overloaded` while the first waits, even if it would have just fit.

**Tests.** `FairCallQueueTest.callAboveTheMemoryLimitRefusesOnlyOtherSuchCalls`, and the test above. `LargestRequestsTest` fails if openapi.json has a field
of a collection's settings, a write or a read that `LimitsTest` does not send at its limit. It leaves out the administrative requests and the lines of a batch.

**Seen, and not explained.** `LimitsTest.everySearchOptionAtItsLimit` first loaded its documents in two writes of about 12 MB. In both runs, on a new cluster that shared four cores of
a busy machine, one of the other collection's searches then got `min_ts_not_reached`. In the run whose log I read, the reader had waited over 300 ms for a log entry.
That test is for search options, so it now loads 50 documents a write.
