# A drop did not free a full store

Found by the independent tester of the operator's tools. Flushes and `purge` stayed blocked.

**Cause.** A partition with an overdue flush is merged lazily, which omitted the rewrite of dropped rows, and the flush waited for that
space.

**Fix.** The lazy policy includes the rewrite, and a merge that does not fit falls back to it. Cost: a drop during a bulk load causes a
rewrite.

**Test.** `IndexerDiskSpaceTest`.
