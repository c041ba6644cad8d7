# One collection's attribute names made a broker refuse every search

**Found by** the independent tester of the limits.

**Cause.** All parsers shared Jackson's table of field names, whose hash adds the 4-byte blocks of a long name. Jackson 3.3.0 throws when
the table's spill-over area is full, and then shares the full table with later requests.

**Fix.** `JsonInput` does not canonicalize names, so no state passes between requests. Jackson then parses characters instead of bytes:
`Utf8Offsets` converts positions, and `JsonInput` checks a name's size in bytes itself. The cost is one decoding pass and a string for each
name; it was not timed by itself. Jackson's later source has a better hash, but an upgrade would keep a shared table that can still refuse
a legal request. Turning off only the overflow check would leave its linear search.

**Test.** `FieldNameTest.acceptsNamesWithOneHash`, which failed with "Spill-over slots in symbol table".
