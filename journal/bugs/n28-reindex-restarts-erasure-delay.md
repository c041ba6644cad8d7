# A reindex restarted the erasure delay of its deletes (N28)

**Found by** the developers of `reindex`, who documented it as a limit. A module test also showed that `erased_through_ts` passed such deletes too early.

**Cause.** The copy receives a delete later than its original. A scheduled erasure between the two counted as covering that delete, but left the document in the copy.
The next one began half of `max_erasure_delay` later, which could be nearly that long after the reindex had ended.

**Fix.** An erasure that begins during a reindex raises `erased_through_ts` only to the creation of the oldest copy. The controller starts another in the cut in which the last
of those copies is published or dropped. I rejected restarting the erasure, as a purge does: overlapping reindexes would postpone all erasure for ever.

**Cost.** One more erasure of all partitions for each reindex during which one begins. The controller's state has two new fields.

**What remains.** The command's pin keeps what any collection deletes while it runs. That is the exception of P9 for pins, and the status names the pin once an erasure is overdue.
The load needs its snapshot and all later changes until it ends, and [the log cannot keep the changes of one collection alone](k57-other-writes-end-pinned-feed.md).
The only alternative is to abort each reindex that takes over half of `max_erasure_delay`, which would make a large collection impossible to reindex.

**Test.** `ErasuresTest.anErasureDuringAReindexIsRepeatedAtItsEndAndConfirmsNoLaterDelete`. `aReindexDoesNotDelayThePurgeOfAnotherCollection` is expected to fail.
