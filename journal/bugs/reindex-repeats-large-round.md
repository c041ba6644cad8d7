# A reindex repeated one round without progress

**Found by** the independent tester of `reindex` (`reindex_repeats_large_round`). One request patched 3,000 documents of 49 KB. Every catch-up
step then failed after 15 s with `overloaded`, and the next started from the same position.

**Cause.** A round was bounded by the size of the feed's records, not of the documents that they name, and only a whole round advanced the position.

**Fix.** The position is a timestamp and a count of operations of the next request, and it advances with each record of the copy. A step that has
committed a record returns its position after 10 s, or after a retryable failure. Counting distinct ids instead would lose writes: a longer page can
name a copied id again.

The same tester saw a fenced step that kept writing void records for 30 s, because the read that surrounds the writes took their `collection_not_found` for
a drop of the original. Such a step now ends at once.

**Cost.** `POST /v1/admin/reindex`, which only the command uses, has the new field `operation_count`.

**Tests.** `ReindexStepTest.stepsThatEachCommitOneRecordCopyALargeRequestAndLaterChanges` and `fencedStepEnds`.
