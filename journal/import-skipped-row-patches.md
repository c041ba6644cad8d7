# A skipped large row still overwrote attributes

**Found by** the independent tester of the clients. A versioned row of 2.2M characters was imported, patched and imported again.
It was reported as skipped, but undid the patch.

**Cause.** Rows above 2M characters were split into an upsert and patches, and the patches were sent whenever the stored version
equalled the row's.

**Fix.** A row is split only if it exceeds a real limit of one upsert. Of a split row, only the trailing parts are sent of which
the stored document has no attribute, so no value is replaced. Sending nothing after a skipped upsert would be simpler, but a
restore that was killed between an upsert and its patches could then never be completed.

**Test.** `VersionedImportTest.skippedLargeRowUndoesNoPatch`; `repeatedImportCompletesADocumentWhosePatchesWereInterrupted`
guards the other side.

**Cost.** One more read for each split row with a version. If patches removed every attribute of the last part, the document
looks interrupted: a repeated import restores them and counts the row as imported. The two states are equal in the
cluster, so only a patch with a version, a new feature, could separate them. `repeatedImportReturnsNoRemovedAttribute` is an expected failure.
