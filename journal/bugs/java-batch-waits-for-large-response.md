# A batched call waited behind large responses

**Found by** the independent tester of the clients. On a link of 2.5 MB/s, one-hit searches got `no_response` behind three
responses of 10 MB in their batch.

**Cause.** The responses of a batch share one connection and one deadline, and the client cannot know their sizes in advance.

**Fix.** Each request in a batch can have `max_response_bytes`. The Java client sets an equal share of 2 MiB, at most 128 KiB, and
sends a read that is refused for it again alone. A write's response is always below the limit.

**Cost.** While the client batches, a read with such a response runs twice, and its attempt has two timeouts.

**Tests.** `BatchTest.refusesOnlyTheResponseThatExceedsItsLimit`, `RequestBatcherTest.readWithALargeResponseIsSentAgainAlone`.
