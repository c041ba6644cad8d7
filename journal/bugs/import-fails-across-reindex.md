# An import failed across a reindex, and wrote into a replacement

**Found by** the independent tester of the users' reports (`import_fails_across_reindex`). The import reported dropped rows although all were stored, and refused
its checkpoint.

**Cause.** It compared `created_ts`, which a reindex changed. It also compared only at its end, so after a replacement it first wrote all remaining rows into the new
collection, with the settings of the old one.

**Fix.** The import and its checkpoint use the collection's [identity](../collection-identity.md), and each write names it as `if_identity_ts`. A checkpoint of an earlier
release is compared by `created_ts`. An export no longer reports a reindex after its last page as a drop.

**Cost.** One query parameter of `write`, and one field of the checkpoint file.

**Tests.** `PublicationsTest.reindexKeepsTheIdentityAndAnotherNameChangesIt`, `CommandIdentityTest.importSucceedsAndResumesOnlyAfterAReindex`,
`CollectionReplacementTest.writeThatNamesAnIdentityNeverReachesAReplacement`, `InterruptedImportTest.failsIfTheCollectionIsDroppedAndCreatedBetweenTwoBatches`.
