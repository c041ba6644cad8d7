# A failing partial repair kept the whole partition unreadable

**Found by** the independent tester of repairs (`failing_partial_repair_blocks_partition`). A segment with a bulk load was lost while the store's disk was full. It stayed `repairing`, so restarted readers
served no collection of the partition, `/v1/admin/losses` was empty, and the lost collection accepted writes.

**Cause.** The fix of [the early report](losses-list-repairable-collections.md) put the partial repair before the report, so each exception from it skipped the report.

**Fix.** If a partial repair fails, and an earlier attempt for the same damage has failed too, the segment is reported as lost. No source had all of its collections in that attempt, and none is pending.
The attempts continue, and the first that succeeds opens the other collections.

| Rejected, by reasoning | Why |
|---|---|
| Report at the first failure | One failed request would list collections that the next attempt repairs, and operators replace listed collections. |
| Let readers omit a segment that has been `repairing` for some time | The loss would stay unreported, and the lost collection would accept writes. |

**Cost.** From the second failure until a success, the segment's repairable collections are listed as lost and refuse writes. The indexer logs that, and the runbook says to remove the cause first.
Retries are then `scrub_interval` apart. The record of a failure is in the indexer's memory, so a restart needs two new ones.

**What remains**, by reading. A reader that lacks the segment still waits for the duration of a partial repair, and for as long as a complete repair fails.

**Test.** `StoreFaultSimulationTest.aPartialRepairThatFailsRepeatedlyReportsTheLossAndIsRetried`.
