# R's range became one list element

**Found by** an independent tester, as a lead. R writes the integers 1, 2 and 3 of a list column as `1:3`, and `import` stored that as one string.

**Cause.** `ListCells` reads a cell without brackets as elements that commas separate.

**Fix.** `RangeCellCheck` fails the import with the line of such a cell if any list cell of the file is an R vector. It does not expand the range,
because R writes the string `"1:3"` in the same way. If the range precedes the first vector, its row may be written before the failure.

**Rejected by reasoning.** Refusing the cell in every file would stop ordinary lists of times or ratios, such as `10:30` and `16:9`.
In a file without any R vector, `1:3` is therefore one element.

**Test.** `RangeCellCheckTest`.
