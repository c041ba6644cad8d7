# A repeated import writes an attribute that a patch has removed

`resumed_import_restores_removed_attribute`. **Found by** the independent tester of the last fixes of the write path. An import of versioned documents with 300 attributes
was killed after its upserts, a program removed an attribute of the second part, and the repeated import wrote it in 96 of 100 documents.

**Cause.** `DocumentParts.listMissingPatches` omits only the attributes that the stored document has. [The fix for a running import](import-restores-removed-attribute.md)
reads the feed from the row's upsert, whose timestamp a repetition does not know.

**Open.** No fix was tried. The marker attribute could hold that timestamp, and the import could refuse the row once the feed has expired.

**Test.** `VersionedImportTest.repeatedImportKeepsARemovalOfALaterPartsAttribute` is expected to fail.
