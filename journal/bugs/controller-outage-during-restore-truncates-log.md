# A controller outage during a restore truncated the log

**Found by** the independent tester of the operator's tools.

**Symptom.** With the indexer stopped, two controllers were paused for longer than `log_retention`. A seconds-old copy then lost 2,001
rows.

**Cause.** The leader extended the retention by the flush lag at the previous cut, so the first cut after the outage aged the log by
all of it.

**Fix.** The extension is gone, and only an inventory ages the log; see [the main entry](recent-backup-after-backlog.md).

**Test.** `LogRetentionTest.neitherAnOutageNorAFlushAgesTheLogWithoutAnInventory`.

**Cost.** See the main entry.
