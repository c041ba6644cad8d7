# A skip of the timestamps dropped every hidden collection

**Found by** the independent tester of reindexing (`skip_expires_hidden_collection`). After a restart with a wall clock that was an hour ahead, a hidden collection
with a lease of 10 minutes was gone 7 s after its creation.

**Cause.** A skip moved only the pins. The leases of collections and of bulk-load tasks were absolute timestamps.

**Fix.** `ControllerState.skipTimestamps` moves every stored expiry. Every age comes from `RunningTime`, over a list of skips that the state keeps and each view has.
I went through all subtractions of timestamps:

| Use | Decision |
|---|---|
| Retentions, command outcomes, `backup --keep`, the store's checkpoints, the ages of the backup and the horizon in the metrics | Running time |
| Commit deadlines, the hold of writes for a reindex, the retention of drops | Timestamps, because they are compared with commit timestamps |
| The erasure schedule, rewrite deadlines, inventory and takeover intervals | Timestamps: a skip only starts that work sooner, and the erasure delay is promised in real time |
| Lags of readers and flushes | Timestamps: the next cut or flush ends the excess |

**Cost.** A builder that died with the cluster leaves its collection for the rest of its lease after the restart. Entries carry `records_skips`; those without it replay as before.

**Tests.** `TimestampSkipTest.leasesLastTheirRunningTime`, `TimingSimulationTest` (`LeasesLastTheirTtl`), `CheckpointHoldTest.aSkipOfTheTimestampsDoesNotEndTheHold`.
