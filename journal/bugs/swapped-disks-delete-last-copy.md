# Readers on each other's disks deleted the last copies of a lost object

**Found by** the independent tester of the runbooks (`swapped_disks_delete_last_copy`). The store lost an object while both readers were stopped. They
started with each other's disks, deleted the caches of the other role, and the segment stayed lost.

**Cause.** A node deleted another role's cache at its start, without a look at the store. A reader's deletion of an unassigned partition, and a duplicate's
deletion of all caches, consulted only the recorded damage, which no inventory may have found yet.

**Fix.** All three go through `LastCopies`: a copy of a current object is deleted only once the store has that object, without a damage
record, and is uploaded otherwise. A node without a store, such as a broker, keeps such files until their segments are replaced. It reports a `cleaned_ts` for
them, so erasures wait for it. I rejected keeping the directories only while damage is recorded, because all nodes can start together after the loss.

**Cost.** Each such object is read once to verify it; after an ordinary move of a partition, only its size is compared. While the store is unreachable, the files stay, and a duplicate does not exit.

**Tests.** `UnusedCachesTest.uploadsTheLastCopyOfAnObjectBeforeItDeletesTheCache` and `withoutAStoreKeepsACopyUntilItsSegmentIsReplaced`.
