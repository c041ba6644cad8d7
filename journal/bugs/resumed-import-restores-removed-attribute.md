# A repeated import writes an attribute that a patch has removed

`resumed_import_restores_removed_attribute`. **Found by** the independent tester of the last fixes of the write path. An import of versioned documents with 300 attributes
was killed after its upserts, a program removed an attribute of the second part, and the repeated import wrote it in 96 of 100 documents.

**Cause.** `DocumentParts.listMissingPatches` omits only the attributes that the stored document has. [The fix for a running import](import-restores-removed-attribute.md)
reads the feed from the row's upsert, whose timestamp a repetition does not know.

**Fix.** The marker also holds a timestamp from just before the upsert. A repetition reads the feed from there, finds the upsert by its marker, and omits every attribute that a patch has
set or removed since. If the feed has expired, it completes only a document that has exactly the row's first parts, and refuses any other row.

**What remains.** Without the feed, a patch that changed nothing, such as the removal of an attribute that was not written yet, leaves no trace. It then counts as earlier than the row,
which no import had acknowledged. Refusing these rows too would refuse every interrupted import that is repeated after the log's retention.

**Cost.** One more read for a batch with a large versioned row. A repetition reads the feed once for each incomplete document, through its last patch. The marker's value is a string; 0.6.0's count is still read.

**Tests.** `VersionedImportTest.repeatedImportKeepsARemovalOfALaterPartsAttribute` and `repeatedImportWithoutTheFeedCompletesOnlyAnUnchangedDocument` failed without the fix.
