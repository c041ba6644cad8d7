# Following an import's advice left the earlier rows misread

**Found by** the independent tester of the clients (`import_advice_keeps_misread_rows`). With a version column, the repeated import
with `--quoting none` or `zip:string` skipped the rows that the first had stored.

**Cause.** An equal version does not apply, and the message called every repetition safe.

**Fix.** With versions, all input is read and checked before any write, and nothing is written if a row is bad. A pipe is copied to a temporary file for that.
`--stream` skips the check, for a pipe that does not end; a failure then says that other options need a new collection.

**Attempts that fell short.**

| Attempt | What remained |
|---|---|
| Checking only regular files, and dropping a pipe's open batches | The batches that the pipe had filled stayed misread. |
| Writing nothing only if the first error advises an option | After a first error without advice the rows before it were stored, and a later error could still advise one. |

Correcting stored rows is no option: an upsert has no condition, so it could undo a patch or a higher version.

**Cost.** A versioned import parses its input twice, needs temporary space for a pipe, and imports no row before a bad one. An endless pipe needs `--stream`, as the import says at its start.

**Tests.** `ClientCommandsTest.versionedImportThatAdvisesAnOptionStoresNoMisreadRow` and `versionedImportOfAPipeThatAdvisesAnOptionStoresNoMisreadRow`,
`CommandOutcomeTest.versionedImportOfAPipeWritesNoRowBeforeABadOne`.
