# An acknowledged patch of a document with small integers was skipped

**Found** by the independent tester of the core: `small_integers_drop_concurrent_patch`.

**Cause.** [The guard of K2](k2-request-commits-without-patch.md) measures only attributes that may have over 16,384 values, and assumed that a value takes
two bytes. An integer from -64 to 63 takes one byte of a packed array. With 16,385 to about 32,750 of them, a document counted as small, two concurrent patches
both passed the sequencer, and the readers skipped the second for its size.

**Fix.** `PatchCheck.isLarge` compares the bytes with the number of values itself. No value takes less than a byte. `AttributePatches.exceedsLimits` already used that bound.

**Test.** `PatchGuardTest.headroomCountsAnArrayOfOneByteIntegers` failed for all three sizes without the fix.

**Cost.** A broker also parses attributes of 16 to 32 KiB in upserts and patched documents. It was not timed.
