# A salvage applied a void delete, and reported nothing

**Found by** the independent tester of the leads, with `salvage_applies_void_delete`. Only a lost `rows` file had the version that made an unflushed delete void.

**Cause.** The row became uncertain without a document, and such rows were left to the reported range. But this document's last write followed that range.

**Fix.** A row is `UNRESOLVED` if the effect of a write after the range is unknown, and its id is then always listed. A delete that may be void also leaves
the document for the export file. Two other cases had the same gap: an upsert that may be void over a known document, and an unflushed patch or conditional delete of a document that
only the lost file may have. The independent tester of the operator's tools found the last one separately, as `salvage_omits_unflushed_patch`.

**Cost.** The list can name an id that needs nothing, such as a deleted one that was patched afterwards.

**Tests.** `RecoveredRowTest.aDeleteThatMayBeVoidKeepsTheDocumentForTheReport`, `aConditionalWriteOfADocumentInTheLostRangeIsUnresolved`, and the ids `voidDelete` and `patchedUnflushed` of `SalvageTest`.
