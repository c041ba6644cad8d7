# Collections were listed as lost before their partial repair

**Found by** the independent tester of repairs (`losses_list_repairable_collections`). For the length of a replay, `/v1/admin/losses` listed collections that were then repaired. The runbook says to replace each listed one.

**Cause.** A partial repair waited for the state `lost`, as a way to give the caches their turn.

**Fix.** It waits for the same condition as the report, that no source is pending, and comes first. A segment is reported only by an attempt that has found nothing more to repair, or [after repeated failures](failing-partial-repair-blocks-partition.md).

**Cost.** The state `repairing` lasts for that replay and one more attempt. Until then, the lost collection's writes are accepted, and a reader that lacks the segment does not load the partition.

**Test.** `StoreFaultSimulationTest.aCollectionThatAPartialRepairRestoresIsNeverLost`.
