# Flushes took the cores from searches (K39, R3)

- **Found by** the developers and the independent review of 0.4.0, in `delta-backlog`.
- **Symptom.** The drain of 30 million rows refused 5% of the queries.
- **Cause.** An indexer's `BackgroundBudget` counted all time as spare, also where readers share its cores.
- **Fix.** `DeferrableWorkShare` reads the idle time of the indexer's CPUs from Linux. While clients search, large merges and the tasks of a backlog or an import
  leave a fifth of that time idle, and get at least 4% of it. An erasure, a low disk, or a lag that has grown by 10 minutes ([10 s after the drain](pacing-delays-steady-flushes.md)) lifts the limit.
- **Test.** `AvailabilityTest.aFlushOfABacklogLeavesASharedCoreToSearches` allows the indexer 25% of a shared core. It took 51%, and now takes 18%. Also `DeferrableWorkShareTest`.
- **Cost.** The flush of 10 million rows under load took 179 s instead of 89 s, in one run each.

| Attempt | The indexer's share in the test |
|---|--:|
| The CPU time that other processes do not use. Saturated processes use only what the indexer leaves. | 46%; 38% |
| A limit that falls until the reserve is idle, at least a sixteenth | 32% |
| Also for small flushes of large requests, at least 4%. A debt of over 500 ms was forgiven. | 25%; 26% |

The indexer's JIT compiler and garbage collector are not limited.

**`delta-backlog` still fails,** and [its runs](../scenario-runs-of-0.5.0.md) do not show that the fix reduces its refusals: both builds also refused after the drain,
with over 14 of 16 cores busy.
