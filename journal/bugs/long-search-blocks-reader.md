# One long search blocked a reader whose index exceeded its memory

**Found by** the independent tester of the readers (`long_search_blocks_reader`). During one phrase search, the searches of all other
collections timed out.

**Cause.** A keyword search held one `ProtectedRead` throughout, which prevented the eviction of every file. Above the budget, each
new read waited for it to end.

**Fix.** The reads of searches and corrections are *renewable*: they record the blocks that they load in place. At each check of its
timeout, a search activates those blocks again and moves to the current epoch, so all other blocks can be evicted. New reads wait
only until that renewal, and not at all for the blocks that searches retain. I rejected letting short reads exceed the budget without
waiting, because memory would then grow for as long as the long search runs.

**Cost.** A search appends to a list for each frequent term in each block; not measured. The postings of running searches can still exceed the budget.

**Test.** `LongSearchTest.otherReadsAndEvictionProceedDuringASearch`, which also compares the scores.
