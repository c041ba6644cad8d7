# Checking filter types

After a CSV import, `private` was the string `"true"`, so `{"not": {"field": "private", "eq": true}}` returned the private notes.
There is no schema, and an answer must be a function of the snapshot, so the live documents of all partitions decide.

| Option | Result |
|---|---|
| Types in the catalog | Not built: a write would need the controller, and a type would outlive its last document. |
| Live counts by field and type, as for BM25 | Not built: every ended row would be decoded, with memory for each distinct name. |
| A second round only if a comparison matches nothing | Not built: that is the normal case of `not`, and the round is serial. |
| **Find one live document with an operand's type, within the search call** | Chosen. A reader returns one type for each field, and the answers merge by bitwise OR. |

The first guess was that the attribute index could answer alone. It has no term for an empty array, so a collection in which every
ticket has `"tags": []` would have reported `tags` as unknown. Such rows, and those of heads, are scanned, behind a Bloom filter of one
bit a row that the first scan builds. A term for empty arrays in a later rows format would remove the scan of segments.

Thread CPU time for one field, on 1M rows in 5 sources, on a busy machine:

| Field | Time |
|---|---|
| A string or an integer of the operand's type | 0.35 µs |
| An array | 0.8 µs |
| Of another type | 8 µs |
| In no document | 51 µs; 218 ms once for new segments, shared by all fields |

`"in": []` has no operand. Refusing it would break programs that pass an empty selection, so it is only checked for `unknown_fields`.
A misspelled `sort` or `facets` field also gave a plausible answer, so those are listed too.

The refusal names its snapshot, which lets `verify` check refusals as well as answers. Three often replaced documents have an
attribute of random type. In one run of 60 s, 95 searches were refused and 123 reported it as unknown, all as the reference expected.

The [attribute index](attribute-index.md) now has a term for empty arrays, so only heads are scanned.
