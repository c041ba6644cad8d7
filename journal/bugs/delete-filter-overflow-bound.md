# The bound 1e999 became the string "Infinity"

**Found by** the independent testers of release 0.6.0 (`delete_filter_overflow_bound`). `delete --filter` then deleted documents with
strings, and kept those with numbers.

**Cause.** The number overflowed to an infinite `Double`, which Jackson writes as a string.

**Fix.** Every operand passes `Attributes.normalizeValue`, which now refuses non-finite numbers, so the command exits with 2.

**Cost.** None.

**Tests.** `CommandOutcomeTest.deleteRefusesAFilterThatWouldNotArriveUnchanged`.
