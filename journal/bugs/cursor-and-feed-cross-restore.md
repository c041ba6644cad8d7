# Cursors and the change feed crossed a return to a backup

**Found by** the independent tester of the operator's tools.

**Symptom.** After the whole cluster had returned to a backup, page 2 of a search had the old text under the `snapshot_ts` whose page 1 had the new
one. A feed consumer continued with status 200 and kept the abandoned writes. If the backup was under a minute old, timestamps repeated, and the consumer
also missed new writes.

**Cause.** Timestamps skipped to the wall clock only if they were a minute behind, and skipped timestamps stayed readable.

**Fix.** A new leader skips any lag behind the wall clock, unless it has led before or a running node names one of its latest cuts. The abandoned
timestamps then all lie inside the skip, which the epoch records. Brokers refuse a cursor, `snapshot_ts`, pin or `after_ts` inside a skip. `min_ts`
remains a lower bound: clients send their last `commit_ts` by themselves, and would otherwise fail until their next write.

| Rejected option | Reason |
|---|---|
| Skip when an indexer confirms the restore | Brokers serve before that. A copy of all disks and of the store with its `catalog-*` is never confirmed. |
| An epoch id in each cursor | `snapshot_ts` and `after_ts` are plain timestamps. |

**Tests.** `ClockFailoverTest.aReturnToABackupSkipsEveryAbandonedTimestamp`, `ReturnToBackupTest`.

**Cost.** A full restart looks the same, so a timestamp that a program computed, and that lies in such an outage, is refused too. No timestamp of a
commit, a snapshot or a feed page lies there. Commit deadlines pass during a short full restart.

A slow wall clock has [its own entry](restore-with-slow-clock.md).
