# `replace` did not find a source that was being reindexed

**Found by** the independent tester of the leads (`replace_misses_reindexed_source`). It answered `collection_not_found` for a name that existed throughout.

**Cause.** The route resolved the source once, and the switch dropped that id.

**Fix.** It resolves the name again if a publication has dropped the source. After an ordinary drop it still fails, so it never publishes an empty collection
that was created under that name a moment later.

**Cost.** None.

**Test.** `CollectionReplacementTest.replacementFollowsASwitchOfItsSource`.
