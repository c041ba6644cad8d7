# A salvage reported a range without the lost writes

**Found by** the independent tester of the leads, with `salvage_range_misses_copied_rows`. The lost segment had rows that `reindex` and `recover` had
copied through the log. The report named the 9 s of those copies, in which the source had no write.

**Cause.** A segment's range bounds its log records, not the original writes of copied rows. Only bulk-loaded rows got a warning.

**Fix.** If the segment begins before its collection's publication, the range starts at 0 and ends no earlier than that publication, and a second line says why.
That covers every collection that was filled under another name.

**Cost.** A plain rename also widens the range, because the catalog does not tell it from a replacement.

**Test.** `BackupTest.aSalvageOfCopiedRowsReportsAllEarlierWrites`.
