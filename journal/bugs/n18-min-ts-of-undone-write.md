# The `min_ts` of an undone write got an answer without that write

**Found by** the independent tester of the answers (`n18_min_ts_of_undone_write`), after a restore of all disks.

**Cause.** Brokers [did not test](cursor-and-feed-cross-restore.md) `min_ts` against the skipped timestamps, because the clients would have failed until their next write.

**Fix.** Such a `min_ts` gets `snapshot_expired`. Both clients pass that error on once and forget the timestamp.

**Cost.** A restart of all nodes looks the same as a restore, so a computed `min_ts` inside that outage, such as a `commit_deadline_ts`, is refused too. No timestamp of a
surviving commit or snapshot lies there. A client of release 0.6.0 fails its reads after a restore until it writes or restarts.

**Tests.** `RestoredHistoryTest.refusesTheMinTsOfAnUndoneWrite`, `TidemarkClientTest.reportsAnUndoneWriteOnceAndThenReadsWithoutIt`, and the same in Python.
