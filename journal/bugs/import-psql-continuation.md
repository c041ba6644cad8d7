# A cell of aligned psql output was written truncated

**Found by** the independent tester of the clients. The import stored `line one+`, and failed only at the next line.

**Cause.** Each line was a row, but psql continues a cell that ends with `+` on the next line.

**Fix.** `CsvRowReader` defers such a row until the next line, and refuses it if that is a continuation. `C++` is still read.

**Test.** `InputFormatsTest.stopsBeforeAMultilineRowOfAlignedPsqlOutput`.
