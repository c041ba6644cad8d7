# A copy from before an accepted loss was not completed

**Found.** The independent tester of the operator's tools copied the store, accepted a loss in one collection, and restored the
copy. All 2,000 rows of another collection were then lost.

**Cause.** The loss rewrote an older segment that both collections shared, and left no merge record, because a plain merge of its
input would revive the removed documents.

**Fix.** Each rewritten segment gets a record with a `LossFilter`, which names the lost segment and the newer sources.
`LossRepeater` derives the same filter from those and applies it to the input.

**Test.** The cases of `AcceptedLossTest.removesOnlyTheClientVersionsOfDeletedDocuments` with a restored copy.

A second acceptance that replays the log has [its own entry](restore-after-replayed-loss.md).
