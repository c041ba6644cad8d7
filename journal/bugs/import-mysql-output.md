# A carriage return in mysql's output ended the row

**Found by** the independent tester of the clients. With `--quoting backslash`, a text with CRLF was stored up to its first line
break, and the import then failed. `mysql` escapes LF but not CR, at which Commons CSV ends a record.

[The new parser](import-backslash-values.md) ends a row only at LF. `InputFormatsTest.readsBackslashEscapesExactly` has the case.
