# Backslash escapes changed or dropped values

**Found by** the independent tester of the clients. With `--quoting backslash`, the text `\\N` and a lone `\t` became absent, a
final `\n` was lost, and `\v` and `\0` stayed escaped.

**Cause.** Commons CSV trims a cell and compares it with the null marker after unescaping, and knows neither `\v` nor `\0`.

**Fix.** `BackslashRecordReader` splits first and unescapes last. It also keeps a carriage return inside a cell, which `mysql`
does not escape. Unescaping the cells of a library parser without an escape character would split at escaped delimiters.

**Test.** `InputFormatsTest.readsBackslashEscapesExactly`.

**Cost.** A small parser of our own.
