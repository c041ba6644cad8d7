# An import repeated a batch after a reindex, and overwrote later upserts

**Found by** an independent tester, as a lead without a script. A reindex switches between the upsert of a large row and the read that follows it. The import wrote the
whole batch again, over the upserts that another writer had committed meanwhile. A versioned row in the batch had the same effect on its neighbours.

**Cause.** `BatchWriter` answered `snapshot_expired` by repeating the batch, which is harmless only for rows with versions.

**Fix.** It repeats only those. For a large row, `PartWriter` reads the latest document instead. It continues if that has exactly the row's first parts,
ends if the text or the version is another, and refuses the row otherwise.

**Cost.** A large row without a version has its own first read. A patch of it during the switch stops the import.

**Test.** `VersionedImportTest.reindexDuringALargeRowRepeatsNoUpsertWithoutAVersion` failed without the fix.
