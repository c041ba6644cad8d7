# Sorting every attribute type

A sort on a string treated every document as lacking a value, and returned id order.

Integers come first in both directions. Reversing the types for `desc` would put one stray string above the newest timestamp, and
would change the first page of existing integer sorts. Refusing mixed types would let one document break every sorted list.

A string's term starts with its length, and a string of 64 bytes or more is a digest. Only terms of one length are in value order, so
a reader walks each length until a posting follows the page, and reads the rows that have a digest. The stored format is unchanged.

Top 10 of 500,000 matches, through a broker (medians of 7, busy machine):

| Attribute | Time |
|---|---|
| Integer | 7.6 ms |
| ISO 8601 string | 9.6 ms |
| Array | 8.0 ms |
| URL of about 90 bytes, for which every row is read | 342 ms |

A value can be far too large for a cursor, or for 1,001 hits from each reader.

| Option | Result |
|---|---|
| Order by a prefix, then by id | Silently wrong |
| Order by a prefix, then by a digest, and refuse adjacent hits with different digests | Wrong too: a page full of one value never sees the value that should precede it. |
| Fetch the tied documents | Unbounded, because a tie can span the collection |
| **Send 4,097 bytes, and refuse adjacent hits with equal truncated keys** | Chosen. The ranking has one hit more than the page, so every page is exact or refused, in any layout. |
