# Documents that survived an accepted loss lost their client versions

**Found by** the independent tester of the operator's tools.

**Symptom.** A document had a patch, or an upsert or delete without a version, in a newer segment than the lost one. After the acceptance it had no version,
so an upsert with an older version replaced or revived it.

## The newer segment's `rows` file is damaged too

**Cause.** The acceptance removes the versions of keys without a newer operation. For a newer segment without its `rows` file it read only the log, although
that segment was then rebuilt from the inputs of its merges.

**Fix.** The acceptance reads the sources that this rebuild will use, and records them for a later restore.

**Test.** `AcceptedLossTest.keepsTheClientVersionOfADocumentInAMergeInputOfANewerDamagedSegment`. The tester saw this once, and it was not repeated on separate processes.

**Cost.** The acceptance downloads those inputs.

## The lost file is the `rows` file with the version (open)

**Cause.** Only the segment of the versioned write stores the version, in its `rows` file. Later operations inherit it when they are read.

**No fix was attempted.** The acceptance cannot restore the version: two histories that differ only in it leave the same files. Flushes would have to store it again
with every later operation. A flush of unversioned writes would then have to read the older segments, and would stop while one is damaged. A flush of patches reads them
already, so that part would be cheaper.

**Workaround.** Sending the lost range again restores the versions, but also replaces the newer operations, so send those again after it.

**Test.** `AcceptedLossTest.keepsTheClientVersionsOfDocumentsThatSurviveALostRowsFile` is expected to fail.
