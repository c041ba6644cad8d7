# Two kinds of bad row had no line

**Found by** the independent tester of the clients. Half of a surrogate pair in an attribute failed a whole batch, and one
windows-1252 byte failed the import with no line and none of the 200 rows before it.

**Cause.** Attribute values were not checked before the write. The decoder threw while it filled a buffer, ahead of the parser.

**Fix.** `DocumentCheck` checks every string of a row, also in an export. The decoder marks an invalid byte, and
`EncodingCheckReader` fails only when the parser has consumed all text before the mark.

**Test.** `InputFormatsTest.stopsExactlyAtAJsonRowWithInvalidText` and `stopsExactlyAtACsvRowWithAnInvalidByte`.

**Cost.** One more pass over the characters.
