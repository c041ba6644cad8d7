# A merge's native memory had no limit (N80)

**Found by** the developers, from the code, and then measured in one process. No node was run under a memory limit.

**Symptom.** A merge of 15 million short documents, a full partition, took 2,110 MiB beyond the heap and the index blocks; one of 3 million took 444 MiB.
The manifests' indexer of 8 GiB has room for that. With the defaults for 4 GiB, 1,024 MiB of heap, 853 MiB of index blocks and that merge exceed the machine, and a restarted indexer selects the same merge.
Nothing bounds a merge's rows, because pins keep old versions and a partition's size is only advice.

**Cause.** [The writers' arrays](large-merge-exhausts-heap.md) are in native memory, which no budget counted.

**Fix.** They allocate from a `ScratchArena`. Once the process's arenas exceed two thirds of the memory that the heap and the index blocks leave, it maps unnamed files, whose pages the kernel can evict.
With the limits for 4 GiB, the same merge took 1,206 MiB of anonymous memory, and 85.5 s against 84.8 s. Those are single runs on a machine with ample page cache.

A review found that a page whose writeback has failed can be evicted and read back as zeros, so that the merge would publish wrong rows under a valid checksum.
Each mapping is therefore synced after its last use, which reports any earlier failure, and the merge then fails. The times above precede that change.

**Cost.** The excess is written to disk once, and takes space, which the choice of a merge does not foresee. Under real memory pressure such a merge pages; that was not measured.
If no file can be written, it takes the memory as before, because a merge may be what frees the disk. `bulk-load` has no such limit.

**Tests.** `LargeMergeTest.mergeBeyondItsNativeMemoryMapsFilesAndWritesTheSameSegment`, `mergeFailsIfItsMappedFilesCannotBeWrittenBack`, which needs root, and `JvmOptionsTest.mergesGetAPartOfTheMemoryThatRemains`.
