# One collection's slow batch uploads failed another's batched searches

**Found by** the independent tester of the clients. A batch of 2 MB waited behind 70 batches of another collection that were uploaded at 400 kB/s, and its searches got `deadline_exceeded`.

**Cause.** Until its body was parsed, every batch counted towards one share of the request memory, and all batches had one share of the connections.

**Fix.** The broker reads the first 256 bytes before it reserves anything. Batches share only if their first request names the same collection, and their key may use it.
That share is separate from the collection's own, so a batch with several collections is not refused because the first one's requests wait.

**Test.** `StalledClientTest.batchUploadsLeaveMemoryForAnotherCollectionsBatch`.

A batch that mixed collections still waited with the uploads of its first one, [until such uploads went to files](n50-mixed-batch-waits-for-first-collection.md).

**Cost.** A batch gets `100 Continue` before its memory is reserved.
