# One collection's single and batched uploads took two shares of the memory

- **Found by** the independent tester of the broker's fixes.
- **Symptom.** With 448 MiB of heap, 30 slow writes and then 15 slow batches of one collection made 7% to 16% of another's batched searches time out.
- **Cause.** A [batch's upload](batch-uploads-share-one-quota.md) has its own share, which `MemoryBudget` treated as another collection.
- **Fix.** The two shares leave a quarter of the capacity together, and take one overflow together. Each gets at most 70%, so that it leaves 5% for the other.
  With a single share, a collection's waiting requests would get every large mixed batch that starts with it refused.
- **Tests.** `MemoryBudgetTest`: `singleAndBatchedUploadsLeaveMemoryForAnotherCollection`, `bothSharesOfACollectionGetMemoryAndLeaveAQuarterTogether` and
  `largeBudgetKeepsAnOverflowForAnotherCollection`. On separate processes, with the uploads above, one of five batches of 4.4 MB failed in each of two runs
  before the fix, and none in one run after it.
- **Cost.** One share gets 70% of the capacity in place of 75%. While it is full, the other gets 5% in place of up to 12.5%. With 448 MiB, a mixed batch of over 1.9 MB
  can therefore wait for its first collection's requests, and not only [for its uploads](batch-uploads-share-one-quota.md); the bound was 4.9 MB.
  When 40 clients sent batches of 8 MB to one collection of such a broker, 7 of 800 were refused, against 1 of 1,000 before. With 2 MB, 48% were, against 68%.
