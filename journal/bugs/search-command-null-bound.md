# `search --filter` refused a null bound

**Found by** the independent tester of the clients. The API accepted the same filter.

**Cause.** The Java client's `Filter.parseBound` tested only for a missing key.

**Fix.** It also treats `null` as absent.

**Test.** `CommandOutcomeTest.searchReadsANullBoundAsAbsent`.
