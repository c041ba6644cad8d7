# An import patched old attributes into a newer document

**Found by** the independent tester of the clients (`import_patches_overwrite_higher_version`). While `import` restored documents of version 1
with 300 attributes, a program upserted version 2. Most documents ended with version 2 and the last attributes of version 1.

**Cause.** The import compared the versions once, at the snapshot of a batch's upserts, and then sent each row's patches without a condition.

**Fix.** `PartWriter` gives each patch the document's `commit_ts` as `if_commit_ts`, and reads the outcome. If the patch did not apply, either the
document was replaced, which ends the row, or it was patched, and the row continues without [the attributes that were patched](import-restores-removed-attribute.md).
An upsert without a version keeps the recorded version, so the change feed decides between those two cases.

I rejected writing the row again after a conflict. It never mixes two documents, but a row without a version would overwrite a later acknowledged write.

**Cost.** One more read for each patch. A document that is patched 100 times between the parts of its row fails the import. An attribute can fill
a request's body, so `write` takes the condition of a single patch as a query parameter too.

**Tests.** `VersionedImportTest.patchesOfARowNeverReachADocumentThatReplacedIt` and `concurrentPatchOrVoidUpsertLeavesARowComplete`.
`InterruptedImportTest.restoresAnAttributeThatFilledARequestAndKeepsItsCommitDeadline` covers the query parameter.
