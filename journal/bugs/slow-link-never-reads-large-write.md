# Behind a slow link, no consumer got past a large write

**Found by** the independent tester of faults. At 30 Mbit/s, an indexer, a reader and the change feed all stopped at one write of 15 MB.

**Cause.** `ShardReader` waited at most 2.4 s for a whole page, and then started it again on the next member.

**Fix.** The reader counts the bytes of an incomplete page. It still leaves a slow member after 300 ms, because another may be fast. At
the last member of a round, it waits for as long as the page grows by 32 KiB in 2.4 s, and does the same for pages in the next 10 s.

**Rejected.** Waiting on progress at once would tie a reader to the one member whose link is slow.

**Cost.** If all links are slow, a consumer spends 600 ms on the other members at most every 10 s.

**Test.** `SlowLinkTest.largeRecordIsRead`.
