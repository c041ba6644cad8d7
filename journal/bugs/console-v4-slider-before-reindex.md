# The slider offered times before a reindex

**Found by** the independent tester of the console. Its start got `snapshot_expired`.

**Cause.** It began at `created_ts`, but a reindexed collection is readable only from `published_ts`.

**Fix.** It begins at the later of the two. A new position is limited again once the search has read the collection, because the page may not know of
the reindex yet.

**Test.** "the slider starts at the reindex" in `console/tests/console.test.js`.

**Cost.** None.
