# A purge could complete without a scan of the store

**Found by** reading the code, and reproduced in a module test (`purge_completes_without_indexer`). Every indexer was drained and stopped after the rewrites. The purge then completed, although nobody had deleted the orphans.

**Cause.** An erasure waited for the scan of each live indexer, which is no condition if there is none. A scan also keeps the uploads of an active attempt, and a stopped indexer's attempt
stays active until the placement replaces it. A drain ended the wait for that indexer at once, so the final scan could come first.

**Fix.** No erasure completes without a live indexer. A purge starts its final scan only once every indexer of the placement is live.

**Cost.** None was found.

**Tests.** `ErasuresTest.noErasureCompletesWithoutARunningIndexer` and `theFinalScanFollowsTheReplacementOfADrainedAndStoppedIndexer`. That class's cluster had no indexer; it now has one, and its purges pass through the final scan.
