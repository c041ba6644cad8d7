# `import --stream` never wrote the last rows of an open pipe

**Found by** the independent tester of the clients (`stream_import_holds_rows`). Of 2,001 rows, none was written after 30 s, and SIGTERM discarded them.

**Cause.** A batch was sent only when it was full or the input ended. The search for misspelled columns had the same assumption: it read the pipe until a row had each named field,
so a feed without a delete was never written.

**Fix.** The reader of any pipe sends the open batches once a second, also while it waits for bytes. It does so on its own thread, so a failed batch ends the import even if no row follows.
With `--stream`, the first row must have each named field that `--optional-column` does not confirm.

**Rejected, by reasoning.** A timer thread in the writer would leave a failure unreported until the next row.

**Cost.** Smaller batches once a second, and a thread switch for each read of a pipe. A signal still discards the rows of the last second, which were never confirmed.

**Test.** `OpenPipeTest`, whose four cases time out without the fix.
