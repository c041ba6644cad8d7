# One collection's slow batch uploads failed another's batched searches

**Found by** the independent tester of the clients. A batch of 2 MB waited behind 70 batches of another collection that were uploaded at 400 kB/s, and its searches got `deadline_exceeded`.

**Cause.** Until its body was parsed, every batch counted towards one share of the request memory, and all batches had one share of the connections.

**Fix.** The broker reads the first 256 bytes before it reserves anything. Batches share only if their first request names the same collection, and their key may use it.
That share is separate from the collection's own, so a batch with several collections is not refused because the first one's requests wait.

**Test.** `StalledClientTest.batchUploadsLeaveMemoryForAnotherCollectionsBatch`.

**Open.** The broker cannot know the later requests of a batch before it has read them. A batch that mixes collections therefore waits with the uploads of its first one.
`BatchUploadTest.uploadsLeaveMemoryForTheLaterCollectionOfABatch` is expected to fail: the whole batch gets `overloaded`, and the same requests in the other order do not.
It is known as `n50_mixed_batch_waits_for_first_collection`. I examined two fixes and built neither:

- Charging the request in which the first few KiB end passes that test and the script. It still refuses a small request that follows a large one of a busy collection, so it removes no cause.
- A real fix reserves each request as it arrives, and reads past the refused ones. `RequestBody` buffers up to 256 KiB for a reader that has reserved them, so skipping a
  refused body would hold that much for each connection without a reservation. The pipe needs an unbuffered skip first, and each collection of a batch its own upload reservation.

**Cost.** A batch gets `100 Continue` before its memory is reserved.
