# The second header of concatenated CSV files became a document

**Found by** the independent tester of the clients. With a byte order mark or another column order in the second file, its
header was imported, and values went to the wrong attributes.

**Cause.** Only a row with exactly the cells of the header was recognized as one.

**Fix.** `CsvHeader` compares without byte order marks, letter case and trailing empty cells. A row that has two column names,
one of them the id's or in the id's column, is refused as another file's header. One name is not enough, since `ID` is a country
code. Adopting the second header was rejected: a data row that was mistaken for one would shift all later values silently. A
title above a repeated header is reported too.

**Test.** `InputFormatsTest.skipsTheSameHeaderOfAConcatenatedFile` and `refusesAnotherStartOfAConcatenatedFile`.

**Cost.** Files with different headers must be separate arguments.
