# A full stop for a restore ended the hold on the log

**Found by** the independent tester of the operator's tools.

**Symptom.** All nodes stopped for an hour, 12 minutes after damage was found. A copy from just before the damage lost 2,000 rows.

**Cause.** The hold compared timestamps directly, so it counted the skipped downtime.

**Fix and cost.** See [the entry on the hold](log-hold-ends-during-restore.md).

**Test.** `LogRetentionTest.aLostSegmentHoldsOtherRecordsForAnHourOfRunningTime`.
