# A purge missed the original of a reindex after a rename

**Found by** the independent tester of the operator's tools (`purge_misses_original_of_renamed_reindex`). `tickets-next` was reindexed and then replaced `tickets`. The purge
of `tickets` left the deleted text in the dropped original.

**Cause.** A purge selected drops by the name that they had at the time.

**Fix.** From a rename until the next scheduled erasure, names do not tell where data is, so a purge covers the renamed collections and all drops. It also awaits the hidden
collections that were built from its collection, or for its previous name. Following each rename would need a history of names, in both directions.

**Cost.** Such a purge can rewrite partitions of other collections.

**Test.** `ErasuresTest.purgeCoversADropUnderThePreviousNameOfItsCollection`.
