# The console showed "No hits" for a collection that did not exist yet

**Found by** the independent tester of the console. It appeared with a fixed snapshot and a collection that was created after it.

**Cause.** The API reads such a collection as empty, and the page did not compare the timestamps.

**Fix.** The lists say that the collection did not exist before its `identity_ts`, or that it was reindexed after the snapshot.

**Test.** "a notice names a collection that did not exist at the fixed snapshot" in `console/tests/console.test.js`.

**Cost.** None.
