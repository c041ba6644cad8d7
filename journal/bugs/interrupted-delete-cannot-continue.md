# An interrupted `delete --filter` refused to continue

**Found by** the independent tester of the clients (`interrupted_delete_cannot_continue`). The first run had deleted the only document with one of the filter's fields, and was killed.
The second took that field for a misspelled one.

**Cause.** The check exempted only the deletes of its own process.

**Fix.** A run of several pages looks up one document with each field, and deletes those that match in its last request. Until then, every field exists.

**Rejected.** Refusing an unknown field only under `not`: a misspelling under `or` would then leave documents that the user meant to delete, with exit status 0.

**Cost.** One search for each field, and one more write.

**Test.** `ConditionalWriteTest.deleteByFilterRemovesTheLastDocumentWithAFieldInItsLastRequest` failed without the fix.
