# Searches that waited for the vector lane held a broker's permit

- **Found by** the independent tester of the broker's fixes. Release 0.4.0 passed the same script, so the [result quota](received-results-exhaust-broker.md) caused it.
  That fix stays, because it ended a crash.
- **Symptom.** A broker had 448 MiB, and the only vector reader was paused. After 130 hybrid searches with a `rank_window` of 1,000 and ids of 307 bytes,
  another collection's get of 500 kB got `overloaded`.
- **Cause**, from the code. Once a collection's keyword results fill its quota, a search repeats its query with a permit. It keeps that permit while it waits
  for the vector lane, and below 1 GiB a broker has only one.
  A query also failed as too large at its first such result, so its repetition waited with the permit for a stalled partition of the same lane.
- **Fix.** A read takes a permit only after everything that it has sent is answered. `PendingQuery` waits for the read's other queries: the other lane, a scan's other
  partitions or a fetch's later rounds. `Scatter` frees the results of a query that is too large at once, but reports it only when all partitions have answered.
- **Tests.** `WaitingSearchPermitTest`. On separate processes, with 448 MiB, a paused vector reader, 160 hybrid searches and ids of 507 bytes,
  all four of the other collection's gets were refused before the fix, and none after it.
- **Cost.** A query that needs a permit starts again after its slowest reader, not after its fastest. That delay was not measured.
- **Second fix.** A reader that stalled between its first answer and the repetition still kept that read's permit until the deadline. A repetition that takes over 250 ms now
  passes its permit to a waiting read, if the quota covers its results so far. It acquires the permit again when its results arrive. If they exceed the quota meanwhile, they are
  discarded, and the query is sent a third time. Cancelling the slow query instead would let two slow queries preempt each other forever.
  `WaitingSearchPermitTest.readerThatStallsBeforeTheRepeatedQueryOccupiesNoPermit` was the expected failure; `searchesThatSuspendTheirPermitsAllSucceed` is new.
- **What remains.** A read keeps its permit while it holds more than the quota, a twelfth of the heap, and in its third attempt. Then it needs the memory that the permit stands for.
