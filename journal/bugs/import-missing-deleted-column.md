# Deleted rows were upserted if the column was nested or misspelt

**Found by** the independent tester of the clients. In NDJSON, a `--deleted-column` inside `attributes`, or `deleted` for
`is_deleted`, made deleted rows live documents with status 0.

**Cause.** A missing top-level field was read as null, and nothing checked that any row had it. `--vector-column` did the same.

**Fix.** Both are also found inside `attributes`. Before any write, `ColumnSearch` reads until a row has the column. If none
does and another field could be meant, by its name or by a value that the option accepts, nothing is imported ([narrowed later](import-false-refusals.md)). An unconditional
refusal was rejected, because a part of a change stream often has no delete.

**Test.** `InputFormatsTest.findsFeedColumnsAmongTheAttributes` and `refusesAFeedColumnThatAnotherFieldCouldBe`.

**Cost.** The input is read twice up to the first row with the column, and that much of a pipe is copied to a temporary file.
