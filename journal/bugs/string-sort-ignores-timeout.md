# A sort by long strings ignored its timeout

**Found by** the independent tester of the limits (`string_sort_ignores_timeout`). The reader worked for seconds after `timeout_ms`.

**Cause.** Each feature had to record its own work, and this one decoded stored attributes without doing so.

**Fix.** The accessors record the work, whichever feature calls them: stored attributes and text in heads and segments, term
lookups, postings that are added to bitmaps, prefix expansion, and each range of a scan. A short query now also ends at its timeout.

**Cost.** A counter update for each of those calls; not measured.

**Test.** `LongSearchTest.sortByLongStringsEndsAtItsTimeout`, on a head and on a segment.
