# One collection's batches took all request memory

**Found by** the independent tester of the memory fixes.

**How it showed.** With 448 MiB of heap, 630 batches of one collection waited for a `min_ts`. Until they ended, another collection's requests got `overloaded`.

**Cause.** A batch is uploaded in the share `/v1/batch`, and its memory then moves to its largest collection. That transfer checked no share and emptied
`/v1/batch`, so every further batch was admitted. The [fix of the shared quotas](k50-shared-response-memory.md) introduced it; no release has it.

**Fix.** `tryTransferToCollection` applies the rule of `SharedQuota`, before any request of the batch starts. If the collection has exhausted its share, its requests
get `overloaded` and their bodies are freed. The batch's other requests run, and the rest of the body counts towards the next collection.

**Tests.** `StalledClientTest.waitingBatchesLeaveMemoryForAnotherCollection` and `MemoryBudgetTest.transfersLeaveMemoryForAnotherCollection`.

**Cost.** Such batched requests are refused at once, whereas a single request waits up to 5 s for memory.
