# The console checked an unchecked field again

**Found by** the independent tester of the console. After a reload, the field was searched and shown again. The report also names a reindex, which
then changed `created_ts`.

**Cause.** The choice was only in the checkboxes, which were rebuilt for each `created_ts` and name.

**Fix.** Session storage holds the unchecked fields by collection name, so they also outlast a replacement and a visit to another collection.

**Test.** "an unchecked field stays so, also after a reload and another collection" in `console/tests/console.test.js`.

**Cost.** None.
