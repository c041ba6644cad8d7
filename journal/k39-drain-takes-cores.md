# Flushes take the cores from searches (open: K39, R3, R4)

- **Found by** the developers and the independent review of 0.4.0, in `delta-backlog`.
- **Symptom.** The drain of 30 million rows refused 5% of the queries.
- **Cause.** An indexer's `BackgroundBudget` counts all time as spare, also where readers share its cores.
- **Fix.** None. Give the indexer cores of its own.
- **Test.** `AvailabilityTest.aFlushOfABacklogLeavesASharedCoreToSearches`, an expected failure. The indexer took 51% of the CPU time
  on a core that it shared with two loaded readers; the test allows 25%.

In the same review, a reader's live heap rose from 83 to 1,078 MiB during the load (R4). The cause is unknown. The scenario's `fixed_heap` gate
compared only the first and the last sample, and now checks all. It has not been run since, and no test in the build shows this growth.
