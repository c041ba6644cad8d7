# Parallel flushes exhausted an indexer's heap

**Found by** the independent tester of the readers. With 16 cores, 768 MiB of heap and a backlog of 200 MB of Han text, every start ended with `OutOfMemoryError`.

**Cause.** Each flush could take a twelfth of the heap and one more head, and the number of flushes followed only the cores. Merges and repairs had no
bound by the heap either; that was not reproduced.

**Fix.** The heap limits the threads of every kind of task. `TaskHeapBudget` divides a quarter of the heap among the flush threads. A merge of 262,144
rows or more reserves 32 bytes a row from a sixth of the heap; that figure is counted from the writers' arrays, not measured. A merge that needs more runs alone.

**Test.** `TaskHeapBudgetTest`. **Cost.** An indexer with many cores and a small heap runs fewer tasks at once: with 768 MiB, at most 4 flushes, which spill earlier.
