# An interrupted `delete --filter` refused to continue

**Found by** the independent tester of the clients (`interrupted_delete_cannot_continue`). The first run had deleted the only document with one of the filter's fields, and was killed.
The second took that field for a misspelled one.

**Cause.** The check exempted only the deletes of its own process.

**Fix.** A run of several pages looks up one document with each field, and deletes those that match in its last request. Until then, every field exists.
The independent tester of that fix showed that the broker's check also needs a value of an operand's type (`interrupted_delete_refused_for_type`), so the run keeps one such document too.

**Rejected.** Refusing an unknown field only under `not`: a misspelling under `or` would then leave documents that the user meant to delete, with exit status 0.

**Cost.** Two searches for each field, and one more write.

**Test.** `ConditionalWriteTest.deleteByFilterRemovesTheLastDocumentWithAFieldInItsLastRequest` and `deleteByFilterRemovesTheLastDocumentWithAnOperandTypeInItsLastRequest` failed without the fix.
