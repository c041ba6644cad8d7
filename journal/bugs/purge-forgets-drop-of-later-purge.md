# One erasure forgot a drop that a later one needed

**Found by** reading the code, and reproduced in a module test. Two purges were pending, and their collection was dropped while a flush with its rows ran.
The first purge became due, the flush committed, and the next flush discarded the deletes. The second purge then found nothing to rewrite.

**Cause.** All erasures share a partition's `later_dropped_ids`. A due erasure removed an id if no segment had it and the partition was flushed through that erasure's
own timestamp. A running flush could still add rows that a later erasure covers.

**Fix.** An id stays until the partition is flushed through its drop. Entries of release 0.6.0 replay as before.

**Cost.** None was found.

**Test.** `ErasuresTest.anEarlierPurgeKeepsADropWhoseRowsARunningFlushMayAdd`.
