# An accepted loss removed the versions of intact deletes

**Found.** The independent tester of the repair fixes deleted 200 ids with version 2, lost the `rows` file of a newer segment, and
ran `accept-loss --older-documents delete`. Upserts with version 1 then revived all 200.

**Cause.** Without a `rows` file, `LostKeys` selected every key of the collections, including those that had no document to lose.

**Fix.** It selects only the keys that are live at the end of the older segments. `LossRepeater` does the same after a restore.

**Test.** `AcceptedLossTest.keepsTheClientVersionsOfOlderDeletes`.

**Cost.** Repeating one output of such a loss needs the `rows` files of all older segments of those collections.

**Rejected.** Deciding within each segment needs no other file, but misses an unversioned delete in a later one.
