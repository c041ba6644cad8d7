# Slowly downloaded scans exhausted a broker's heap

**Found by** the independent tester of the clients. Forty scans of a document with a 15 MB attribute, downloaded at 1 MB/s, stopped a broker with 1 GiB of heap.

**Cause.** A scan reserved 8 MiB, but each call to a reader may exceed its byte limit by one document. The same mistake was in the writer of every
route: it parsed a document's attributes and held the objects while the client read, and an array of short strings is many times larger as objects.

**Fix.** After each group of partitions, a scan raises its reservation to twice the page's size. `DocumentWriter` reads the serialized attributes in
place. See [the invariant](batched-small-responses-exhaust-broker.md).

**Tests.** `StalledClientTest.unreadScansOfALargeDocumentExhaustNoHeap` and `unreadLongArraysExhaustNoHeap`.

**Cost.** Fewer scans of very large documents run at once; the others wait or get `overloaded`.
