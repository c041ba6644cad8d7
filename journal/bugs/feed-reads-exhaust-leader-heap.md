# Readers of the change feed filled a log leader's heap

**Found by** the independent tester of the log. With one log node down, four clients paged through old changes, and the leader exited
with `OutOfMemoryError`.

**Cause.** `RaftLog.get` loads a whole 8 MiB segment for each cache miss, and only signals an eviction. Above the slowest follower, Ratis
evicts one segment for each signal, and drops signals that arrive meanwhile.

**Fix.** `EntryReader` takes an entry from the cache if it is there. Otherwise it reads that one entry at its offset, verifies its
checksum, term and index, and caches nothing. The offset is private to Ratis, so `RatisInternals` gets it by reflection.

**Rejected.** Evicting after each load bounds the heap, but readers at different positions would then load a segment for each entry.

**Cost.** One file open for each uncached entry, and a dependency on the segment format of Ratis.

**Test.** `EntryReaderTest`. Before the fix, the read of one 512 KiB entry allocated 11.6 MB.

## Large pages

The tester also saw 32 readers of 16 MB pages get 503, and 24 delay another collection. Each stream held its own copy of the page on the
log node, and [started again](slow-link-never-reads-large-write.md) when that took too long. `FeedPageBudget` now limits a node's unsent
feed entries above 2 MiB to a sixteenth of its heap, at most 64 MiB and at least one entry. A refused broker asks the other members for
5 s, and then returns `unavailable`. Feed pages are never built on the thread that serves the readers. `FeedPageBudgetTest` shows the
limit; the tester's load was not repeated.
