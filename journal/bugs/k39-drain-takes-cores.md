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

## The floor of 4% was too high

On a Xeon with slower cores, the share in the test was 26% and 27% in two runs and below 25% in a third; 0.5.0 passed once, and took 31% on a busy machine.
The first guess, that other processes on the core caused it, did not explain the failure on a nearly idle machine. In 40 s, the indexer's threads used:

| Core-seconds | Tasks | JIT compiler | Other |
|---|--:|--:|--:|
| 0.5.0 | 2.1 | 4.2 | 2.1 |
| After verifying once | 1.9 | 4.3 | 2.2 |

The tasks keep to their 4%, but each second of them causes two of compilation. The floor is now 2%, and the test is unchanged. While searches saturate the
machine, a drain can take up to twice as long (calculated). Not tried: charging the whole process to the budget, because its idle threads alone use the floor;
and a lower priority for compiler threads, because kernels wait for their compilation.
