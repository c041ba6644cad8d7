# Patches that followed their document's upsert stalled a reader

**Found by** the independent tester of the clients (`patches_after_upsert_stall_reader`). A reader received an upsert of 225 kB and many small patches of that document
in one batch of the log. Another collection's searches got `too_stale`, with the partition 7.6 s behind.

**Cause.** The reader estimates a batch's work before it applies any of it, and took a patched document's size from the index, which did not have it yet.
So the collection got no [backlog](../collection-backlogs.md), and the subscription's thread indexed the text again for each patch.

**Fix.** The estimate follows each patched id through the batch. A patch also counts the largest earlier upsert of its id, and the attributes of the earlier patches.

**Cost.** A map of the batch's patched ids. Patches that replace one attribute count as if each added it, so hundreds of them for one id can start a backlog needlessly.

**Test.** `CollectionBacklogTest.patchCountsWhatTheSameBatchAddsToItsDocument`. The script failed before the fix and passed after it.
