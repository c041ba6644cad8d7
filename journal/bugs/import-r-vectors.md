# R's list cells were misread

**Found by** the independent tester of the clients. `c("a", "b")` became the elements `c("a"` and `"b")`.

**Cause.** `ListCells` split every unknown notation at its commas.

**Fix.** It reads `c(...)`, `list(...)` and `character(0)`, and refuses `NA`, names and nesting.

**Test.** `InputFormatsTest.readsAnRVectorOrRefusesIt`.
