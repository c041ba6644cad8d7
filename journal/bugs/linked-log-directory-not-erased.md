# A removed or quarantined log stayed behind a symbolic link

**Found by** the independent tester of the operator's tools, as a lead; reproduced in a test.

**Symptom.** If `raft/log-N` was a symbolic link, a replaced member's records, and those of a quarantine, outlived every erasure.

**Cause.** `StorageRepair` renamed and deleted only the link.

**Fix.** It empties the link's target first, unless the member's directory points there again.

**Test.** `StorageRepairTest`.

**Cost.** None.
