# One collection's single and batched uploads take two shares of the memory (open)

- **Found by** the independent tester of the broker's fixes.
- **Symptom.** With 448 MiB of heap, 30 slow writes and then 15 slow batches of one collection made 7% to 16% of another's batched searches time out.
- **Cause.** A [batch's upload](batch-uploads-share-one-quota.md) has its own share, which `MemoryBudget` treats as another collection.
- **Fix.** None was attempted.
- **Test.** `MemoryBudgetTest.singleAndBatchedUploadsLeaveMemoryForAnotherCollection` is expected to fail.
