# A slow copy of the store misses merged segments (open)

**Found** by reading the garbage collector, and reproduced on real processes. A copy listed the store, read it 75 s later, and skipped the
files that had vanished. After its restore, with all caches erased, 8,000 rows were listed as lost.

**Cause.** A merge's inputs are deleted after a minute, or after `snapshot_retention` if that is shorter. The copy had listed the inputs, but not
the output, and the log no longer had their records.

**Why it is not fixed.** The cluster cannot see a copy, so it would have to keep every replaced object for `log_retention`. That contradicts P9:
an erasure can rewrite a segment only after `snapshot_retention`, and `max_erasure_delay` need only exceed the longer retention, not their sum.
Keeping all but an erasure's inputs would leave the same loss during each erasure. It would also multiply the store's
replaced bytes by ten with the defaults, and by 1,440 with a daily backup; those figures are ratios of the lifetimes. It was not built.

**What works.** Every object of the manifest at the start of a pass outlives a pass of under a minute. `docs/operations.md` had no procedure for
taking a copy, and now says to repeat it until a pass is that short, or to use a snapshot.

**Test.** `DamageRecordsTest.keepsTheInputsOfAMergeForACopyThatListedThem` is expected to fail.
