# Following an import's advice left the earlier rows misread

**Found by** the independent tester of the clients (`import_advice_keeps_misread_rows`). With a version column, the repeated import
with `--quoting none` or `zip:string` skipped the rows that the first had stored.

**Cause.** An equal version does not apply, and the message called every repetition safe.

**Fix.** With versions, regular files are read once before any write, and nothing is written if the first error advises an option.
After such an error in a pipe, the open batches are not sent.
**Batches that a pipe has already filled stay misread:** holding them back would stop a change stream until its end, and the stored rows cannot be overwritten
without breaking the rule of versions. There, and after any other failure of a versioned import, the message says that other options
need a new collection.

**Cost.** A versioned import parses regular files twice.

**Tests.** `ClientCommandsTest.versionedImportThatAdvisesAnOptionStoresNoMisreadRow`,
`CommandOutcomeTest.versionedImportOfAPipeSendsNoOpenBatchAfterAdvisingAnOption`.
