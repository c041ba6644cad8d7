# One imported delete downloads the whole collection

**Found by** the independent tester of the import fixes. After a delete with its row's own date in whole seconds, an import into 42 MB at 300 kB/s had read 12 of 20 pages in 90 s.

**Cause.** `VersionTies.mayHaveFinerDate` scans for a version with a fraction, and a scan returns texts and vectors too.

**Open.** No fix was attempted. A limit on the scan lets [an older delete win](import-older-delete-wins.md), and a scan of only versions needs a change to the API.

**Test.** `VersionedImportTest.deleteWithItsRowsDateInWholeSecondsNeedsNoScan`, expected to fail.
