# After a restore, the clients kept a `min_ts` in the future

**Found by** the independent tester of the catalog, from the code, and reproduced against scripted responses. After a backup, a skip to a wrong wall clock and a restore, a client's last `commit_ts` lay in the
future. Every read got `min_ts_not_reached`, even after a new write.

**Cause.** The clients kept the highest timestamp, and [forgot it](n18-min-ts-of-undone-write.md) only if it lay in a skip.

**Fix.** A write's `commit_ts` replaces the timestamp that was known before it was sent, because only a restore makes it lower. And a broker whose cut from after the read's arrival is below `min_ts`
says that the cluster has not issued it. A client then forgets that timestamp. A broker that only lags has no such cut, so read-your-writes holds.

**Rejected.** `snapshot_expired` for a far `min_ts`: programs may wait for a future timestamp.

**Cost.** One read fails with that error first. A read whose `timeout_ms` is shorter than the interval of the broker's fresh cuts may not get the proof.

**Tests.** `RestoredHistoryTest.provesThatAFutureMinTsWasNotIssuedOnlyWithAFreshCut`, `TidemarkClientTest.forgetsACommitThatTheClusterHasNotIssued` and
`laterWriteWithALowerTimestampReplacesAnUndoneWrite`, and the same two in Python.
