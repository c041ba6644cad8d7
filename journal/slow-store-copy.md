# A slow copy of the store missed merged segments

**Found** by reading the garbage collector, and reproduced on real processes. A copy listed the store, read it 75 s later, and skipped the
files that had vanished. After its restore, with all caches erased, 8,000 rows were listed as lost.

**Cause.** A merge's inputs were deleted after a minute. The copy had listed the inputs, but not the output, and the log no longer had their records.

**Fix.** The cluster cannot see a copy, so `StoreCopyHold` always keeps a merge's inputs for `log_retention`, beyond which no copy is completed.
An input whose range began within a minute of the merge is exempt, because the log rebuilds it. The merge records already have these ranges,
so no state is added.

**What remains.** No hold can be unconditional. An erasure rewrites a segment only after `snapshot_retention`, and `max_erasure_delay` need only exceed
the longer retention, not their sum. A full disk must also be able to free itself. So the hold yields to a purge, to an erasure that cannot wait,
and to a nearly low disk. It lasts at most an hour and twice `snapshot_retention`, which bounds its space. For those cases,
`docs/operations.md` says to repeat the copy until one pass is short.

**Test.** `DamageRecordsTest.keepsTheInputsOfAMergeForACopyThatListedThem`, and the two cases after it.

**Cost.** With the defaults, older replaced segments stay for 10 minutes instead of one. The space was not measured. A scheduled erasure ends up to
that much later.
