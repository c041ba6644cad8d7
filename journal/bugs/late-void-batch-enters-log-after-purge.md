# A late, void batch could bring purged text back into the log

**Found by** reading the code, for the lead that a fenced step of a reindex repeats its void records. That repetition [had been fixed](reindex-repeats-large-round.md), and a broker
builds no batch from a record whose collection has been fenced or dropped. A module test showed what was left.

**Cause.** A shard's leader stored any batch, however late. A broker that was paused or cut off with a batch, of a reindex or of a client, could deliver it after the
document had been deleted and purged. The records were void, but their text stayed in the log files until the next erasure.

**Fix.** The leader answers a batch past its commit deadline like a probe. It could commit in no later cut, and the reply proves its absence to the broker.

**Cost.** None was found.

**What remains.** A batch that is in transit when a purge starts can be stored until its deadline: 4 s after it was built, or up to 30 s if it is large or repeated. A leader that is cut off from the
controller does not see a deadline pass. The next erasure removes such a batch. I rejected refusing each batch with a record of a fenced or dropped collection: at every drop under load,
the other records of that batch would wait for its revocation or its deadline.

**Test.** `ShardMemberTest.aBatchPastItsDeadlineIsAnsweredLikeAProbe`. `aBatchOfADroppedCollectionIsNotStoredWithinItsCommitWindow` is expected to fail.
