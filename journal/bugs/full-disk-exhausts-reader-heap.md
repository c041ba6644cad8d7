# A reader with a full disk ran out of heap

**Found by** the independent tester of the readers. With 448 MiB of heap and 800 documents a second, the reader exited after 55 s.

**Cause.** `PartitionIndex.applyMutations` appended first and tested the limits of the heads afterwards. Each retry after a failed seal added a head.

**Fix.** While the heads are at their limit, a call seals before it appends, so a retry that cannot seal changes nothing.

**Test.** `FailedSealTest`. **Cost.** The replica falls behind until it can write again, as documented.
