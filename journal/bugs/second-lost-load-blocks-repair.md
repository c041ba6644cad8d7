# A second lost load got no partial repair

**Found by** the independent tester of repairs (`second_lost_load_blocks_repair`). After a partial repair, an older segment with another load was lost. Its ordinary collections stayed lost, although the log had them.

**Cause.** The substitutes had the later writes of the second load. The controller rightly refused to discard them, but a manifest had room for only one partial repair.

**Fix.** Where the controller refused, it now keeps the earlier repair as `superseded`. No read uses it, but it stays referenced and backed up, and is a base when the load's objects return.
Every edit is checked against every repair. One leaves the manifest only when its damage ends, or a later one has all of its rows.

| Rejected, by reasoning | Why |
|---|---|
| Discard the substitutes | Once the log has moved on, they are the only copy of acknowledged writes. |
| Copy those rows into the new substitutes | These would be valid for a different range in each collection. |

**Cost.** A new manifest field, and the space of the earlier substitutes. A superseded substitute that is lost returns only from a cache or the backup, and `recover` reads none.

**Tests.** `StoreFaultSimulationTest.aSecondLostLoadBlocksNoRepairAndKeepsTheFirstSubstitutes`, and `LostSegmentTest.servesTheSubstitutesOfAPartialRepairExceptForTheExcludedCollections` for a lost superseded substitute.
