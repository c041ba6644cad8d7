# One large merge could exhaust the heap

**Found by** the independent tester of the readers, from the code. A merge of 1.2 million rows in a JVM with 32 MiB of heap reproduced it.

**Cause.** The row maps and the vector writer's arrays took 26 to 30 bytes of heap a row, counted from the code. Nothing bounds a merge's rows, and an indexer
that restarts selects the same merge again. Readers merge their runs with the same code.

**Fix.** Those arrays are in native memory, as the other columns of a merge already were. The postings encoder still takes a few bytes of heap a row.

A maximum segment size would be a true bound, but only a merge with the oldest segment removes deleted rows, and erasure depends on that. I did not build it.

**Test.** `LargeMergeTest`. **Cost.** A merge takes about 130 bytes of native memory a row instead of 100, which [now has a limit](n80-merge-exhausts-native-memory.md).
