# An unquoted delimiter shifted a row whose last cell was empty

**Found by** the independent tester of the clients. `t-1,Hello, my kettle leaks,open,` under four column names was imported with
the text `Hello` and its other values in the wrong attributes.

**Cause.** Any number of empty cells beyond the header's was accepted.

**Fix.** A row with more cells than the header is refused with its line.

**Test.** `InputFormatsTest.refusesAnUnquotedDelimiterAlthoughTheLastCellIsEmpty`.

**Cost.** If every row ends with a delimiter, the header must too. Such a row cannot be told from a shifted one.
