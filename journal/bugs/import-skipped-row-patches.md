# A skipped large row still overwrote attributes

**Found by** the independent tester of the clients. A versioned row of 2.2M characters was imported, patched and imported again.
It was reported as skipped, but undid the patch.

**Cause.** Rows above 2M characters were split into an upsert and patches, and the patches were sent whenever the stored version
equalled the row's.

**Fix.** A row is split only if it exceeds a real limit of one upsert. The upsert of a split row with a version has a marker attribute,
`_tidemark_incomplete_import_HASH`, that counts the committed parts. Each patch raises it, and the last one removes it. A repeated import
sends only the parts after the stored count, without the attributes that the document already has. With no marker it sends nothing, and
the marker of another row with the same version fails the import.

**Failed attempt.** The first fix sent the trailing parts of which the document had no attribute. If patches had removed all attributes of the
last part, the document looked interrupted, and a repeated import returned them. I took that to need a patch with a version, but the importer
can make the two states differ itself.

**Tests.** `VersionedImportTest`: `skippedLargeRowUndoesNoPatch`, `repeatedImportReturnsNoRemovedAttribute` and `resumedImportKeepsThePatchesSinceItsInterruption`.

**Cost.** One more read for each split row with a version. Readers see the marker while the document is incomplete, and the change feed has it.
A document that an earlier release left incomplete has no marker, so only a higher version replaces it.
