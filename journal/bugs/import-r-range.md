# R's range became one list element

**Found by** an independent tester, as a lead. R writes the integers 1, 2 and 3 of a list column as `1:3`, and `import` stored that as one string.

**Cause.** `ListCells` reads a cell without brackets as elements that commas separate.

**Fix.** `RangeCellCheck` fails the import with the line of such a cell if any list cell of the file is an R vector. It does not expand the range,
because R writes the string `"1:3"` in the same way.

**Rejected by reasoning.** Refusing the cell in every file would stop ordinary lists of times or ratios, such as `10:30` and `16:9`.
In a file without any R vector, `1:3` is therefore one element.

**Test.** `RangeCellCheckTest`.

## A range before the first vector

**Found by** the independent tester of the clients (`import_range_row_blocks_resume`). The refused row was stored as `["1:3"]`, and after its correction the checkpoint did not match.

**Cause.** The refusal came at the vector's row, after the rows before it were written.

**Fix.** At a file's first range, `DocumentReader` searches the whole file for a vector, so the import stops before that row.

**Test.** `stopsBeforeARangeThatPrecedesTheFirstVectorOfAFile`.

**Cost.** A file with a list cell such as `16:9` is parsed twice.

**Open.** A pipe cannot be read twice. Its error now says that the row was imported, and how to replace it; `stopsBeforeARangeThatPrecedesTheFirstVectorOfAPipe` is an expected failure.
Copying the pipe to a file was rejected by reasoning: one `16:9` would stop a stream's import until the stream ends.
