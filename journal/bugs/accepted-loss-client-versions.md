# An accepted loss corrupted the client versions of patched documents

**Found.** The independent tester of the operator's tools accepted the loss of a `text` file. A deleted document could not be sent
again with its version, and a surviving one had lost its version, so a stale upsert replaced it.

**Cause.** Versions were removed by looking at the lost segment alone. A patch puts a document's row and its version in different
segments. `--older-documents delete` made the same mistake for survivors.

**Fix.** `LostKeys` selects the keys that the loss deletes: those without an operation in a newer segment, and without an
unconditional one in the unflushed log. Exactly these lose their versions, in the lost segment and in every older one.

**Test.** `AcceptedLossTest.removesOnlyTheClientVersionsOfDeletedDocuments` and
`keepsTheClientVersionOfADocumentThatTheUnflushedLogHasReplaced`.

**Cost.** An acceptance reads the partition's rows files and rewrites each older segment that has such a version. It waits while
it cannot read an older segment that it needs. Unflushed versioned operations are resolved after the loss, so a stale one can
bring back a lost document until the source sends the current version.
