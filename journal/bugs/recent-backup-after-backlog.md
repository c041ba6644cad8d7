# The log was truncated although a recent copy of the store needed it

**Found by** the independent tester of the operator's tools.

**Symptom.** Indexing was paused for `log_retention`, the store was copied, and indexing resumed. Restoring that copy seconds later
lost 2,001 acknowledged rows.

**Cause.** A copy needs the log after its `flushed_ts`, but the log aged from each record's commit. Three timers tried to cover the
difference: an extension while flushes lagged, a hold of an hour for damage, and a first flush that waited for one attempt to
list the store. Each could end without any evidence that the store had the records. The other symptoms were
[a controller outage](controller-outage-during-restore-truncates-log.md), [store errors](store-errors-after-restore-truncate-log.md),
[a slow restore](log-hold-ends-during-restore.md) and [truncated objects](restore-with-truncated-objects.md).

**Fix.** `LogRetention` has one invariant: the log completes every copy that was taken after `restorable_ts`.

- Only the report of a complete inventory advances `restorable_ts`, to `log_retention` before the inventory began. A late report is
  therefore harmless, and neither elapsed time nor a flush discards anything.
- Each entry records the oldest cut that the store lacks, because it is unflushed or its segment is damaged. The truncation limit
  is the minimum of those since `restorable_ts`. So a repair restarts the period, and a copy from just before it is complete too.
- Merge lineage expires by the same limit, except for the ancestors of segments that were damaged in the period.

Entries now have format version 2. Those of version 1 replay under the old rule, because log nodes have already deleted what
they released.

**Tests.** `ControllerSimulationTest` takes late inventories and reports damage, and checks each truncation against all committed
manifests of the period (`TruncationFollowsInventory`, `LogCompletesRecentCopies`). With the old rule put back, seeds 0 and 7 failed,
one on each, and so did 8 of the 11 cases of `LogRetentionTest`.

**Cost.** Calculated from the defaults: the log keeps a write up to `flush_interval` plus one inventory interval longer, 40 s on
10 minutes, and a purge takes a few seconds longer. A flushed backlog stays for `log_retention` instead of leaving at once, and so does
the log after an upgrade. While the store cannot be listed, the log grows until a low disk refuses writes. Inventories run at least every tenth of
`log_retention`, whatever `scrub_interval` is, and each erasure requests one more flush and inventory.

**Failed attempt.** The first version took "no inventory yet" to mean "just upgraded", and treated every record as unflushed until then. A new
cluster's first inventory precedes its first flush and counts for nothing, so its first records stayed too long, and the scenario of
the slow restore timed out in its setup. The state now records whether any entry of version 2 has been applied.
