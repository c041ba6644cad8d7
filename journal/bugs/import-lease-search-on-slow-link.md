# An import made no progress on a slow link

**Found by** the independent tester of the broker and import fixes. After another client wrote 12 MB, an import of one row at
300 kB/s wrote nothing in 80 s.

**Cause.** The search for leases read the last 10 s of the change feed without a time limit, and repeated a page that timed out.

**Fix.** `FencedWriter` cancels the search after 10 s and assumes a lease at its start, whose deadline has about passed by then.

**Test.** `FencedWriterTest.waitsForTheWindowIfTheChangeFeedIsSlow`.
