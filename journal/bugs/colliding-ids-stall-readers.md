# Ids with similar hashes made other collections stale (K30)

**Found by** the independent tester of the limits, from the project's own record. Readers fell 15 s behind.

**Cause.** The hash of an id is fixed, because it is part of the rows format, and both the head and a segment probed linearly without a bound.
Facet values and the ids of a request were kept in hash tables by `ByteString.hashCode`, which is as easy to attack, and whose bins
cannot become trees because `ByteString` is not `Comparable`.

**Fix.**
- A segment's lookup stops after 32 slots and then bisects the sorted keys. Its writer skips occupied slots by path splitting.
  The file is unchanged, so tables that 0.4.0 filled with such ids are covered too. A seed in the file would have needed a migration.
- A head uses `DocumentKey.hashCode`, now SipHash with a key for each process. Mixing a seed into the stored hash would not separate ids with equal hashes.
- The tables of facet values and request ids are sorted, or hold strings.

**Tests.** `CollidingKeysTest`, `FacetMergerTest` and `FieldNameTest` compare the thread's CPU time for ordinary and colliding keys, and
allow five times as much plus 0.5 s. One run without the fix:

| Table | Keys | Ordinary | Colliding |
|---|---|---|---|
| Segment | 65,536 | 1,470 ms | 17,854 ms |
| Head | 65,536 | 82 ms | 70,050 ms |
| A reader's facet | 32,768 | 158 ms | 21,876 ms |
| A merged facet | 8,192 | 362 ms | 4,710 ms |
| A write's ids | 8,192 | 238 ms | 4,009 ms |

**Cost.** One more hash for each key that a head sees, 4 bytes for each slot while a segment is written, and a logarithmic lookup of a facet value.
These were not timed by themselves.
