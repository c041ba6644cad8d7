# Some Python tuples were split into wrong elements

**Found by** the independent tester of the import fixes. The list cell `(None, 'a')` gave `(None` and `'a')`, with exit status 0.

**Cause.** `ListCells` required a string first, or a plain number first and no inner parenthesis.

**Fix.** A cell with a comma whose opening parenthesis closes only at its end is a tuple. It is read if it has only strings and plain numbers, and
otherwise refused. The cost: plain text such as `(red, green)` is refused too.

**Test.** `ListCellsTest.readsATupleOfNumbers` and `refusesOtherPythonContainers`.
