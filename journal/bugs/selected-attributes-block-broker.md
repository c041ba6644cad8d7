# Selecting one attribute stalled a broker

**Found by** the independent tester of the memory fixes.

**How it showed.** Ten batches of 256 gets selected `attributes.status` of documents with an array of 40,000 strings. Another collection's searches took 3 to 10 s
with `timeout_ms` 1000.

**Cause.** `FieldSelection` parsed all attributes on each request's virtual thread, and those are not preempted. In 19 thread dumps of the broker, 12 of the 17
mounted virtual threads were there. Readers also sent the unselected attributes, 1.2 GB for the ten batches.

**Fix.** `AttributeSelector` reads only names and skips values. Readers apply it too, so a fetch omits unselected attributes unless the selected names exceed 4,096
characters. They still count towards `max_bytes`, which bounds a reader's work for one call.

`PatchGuard` also parsed stored attributes on virtual threads. For documents with over 32 KiB of them, it now uses platform threads with permits for each collection.
A write's own attributes and the encoding of responses stay on virtual threads: the parser threads pace the former, and a connection encodes one response at a time.

**Failed attempt.** Selecting only on the broker lowered the maximum latency to 1.1 s, but 6 of 114 searches still failed. With the readers' selection, none of 231 failed
and the maximum was 0.5 s. A [burst that requests all attributes](fetch-burst-delays-other-collections.md) remains open.

**Tests.** `FieldSelectionAllocationTest`, `PatchGuardTest.patchOfALargeDocumentNeedsAPlatformThread` and
`ReaderServingTest.fetchOmitsUnselectedAttributesAndCountsThemTowardsMaxBytes`.

**Cost.** `FetchRequest` has two more fields. A patch of a large document gets `overloaded` if its check cannot start in half of its remaining time.
