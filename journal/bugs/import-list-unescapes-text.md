# List cells lost apostrophes and backslashes

**Found by** the independent tester of the write-path fixes. `{'90s,kids'}` became one element, and a quoted Windows path got a tab.

**Cause.** `ListCells` applied Python's quotes and JSON's escapes to every format.

**Fix.** A PostgreSQL array has only double quotes and its own escapes. A plain list has double quotes and no escapes.

**Test.** `InputFormatsTest`.

**Cost.** A Python set of one string is also a PostgreSQL array, so it keeps its apostrophes.
