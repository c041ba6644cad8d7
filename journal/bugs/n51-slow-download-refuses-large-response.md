# A slow download kept the only overflow from other collections

`n51_slow_download_refuses_large_response`. **Found by** the independent tester of the limits. With 448 MiB of heap, a get of 50 MB was refused while a client downloaded one of another collection at 1 MB/s.

**Cause.** Such a response needs the [overflow](k50-shared-response-memory.md), of which a small broker has one, and kept it until its last byte was sent.

**Fix.** A complete response that has an overflow is encoded into an unnamed file, releases all of its memory, and is sent from there. This holds in a batch too. No limit of the heap has changed.
If the file cannot be written, nothing has been sent yet, and the response is sent from memory as before.
Each block of a file has a checksum in memory, so a disk that returns other bytes ends the response, or refuses a batched request (`SpoolTest`).

**Cost.** Such a response starts only once it is encoded, and it is on the broker's disk, [encrypted](purge-misses-spooled-response.md), until it is sent. The files take at most 1 GiB, and are used only while the disk has that much above its minimum.

**Still open.** A request that has the overflow for another reason keeps it: a slow chunked upload that has grown into it, or a large request that waits for its snapshot.
So `MemoryBudgetTest.oneCollectionLeavesMemoryForAnothersVeryLargeResponse` remains an expected failure.

**Test.** `SpooledResponseTest`. `StalledClientTest.unreadScansOfALargeDocumentExhaustNoHeap` requires that the broker drops one of its unread pages.
Eight now fit into the memory and the files, so it sends 40, which also exceed the heap.
