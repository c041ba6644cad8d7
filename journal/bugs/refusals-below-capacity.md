# Brokers refuse reads below the capacity

This covers `low_capacity_lasts_until_expiry`, `slow_reads_shrink_limit` and `sudden_load_outruns_limit`.

**Found by** [runs of `pinned-cursors` and `slow-partition`](../scenario-runs-of-0.6.0.md), and explained by the correctness review of 0.6.0.

**Symptom.** Around one broker restart, 20,310 queries were refused in 50 s on a cluster with idle cores. After a frozen partition's replacement, refusals named no partition.

| Cause | Fix |
|---|---|
| The capacity was the broker's own highest completion rate, even without saturation. | [No capacity is stored](../load-signal.md). |
| The overload state admitted less than that capacity, so it prevented its own exit for 30 s. | The state is gone. The target follows what the readers report. |
| A collection without recent reads had no capacity, so its backlog was shed while its limit still grew. | Shedding starts only after the latency has been near the target for two rounds. |
| Any read that waited in vain refused the whole backlog, and cut the waits and the writes for 1 s. | A timeout starts no shedding, and shedding ends when no read has waited for 200 ms. |
| A refusal named only the outages that lasted until the read arrived. | It also names those of the 5 s before, and says which kind it is. |

Both scenarios have since [passed twice](../scenario-runs-of-0.7.0.md).

**Cost.** Queries and results have a few more bytes, and a busy broker reads `/proc` ten times a second. A mild overload has slower answers. An [earlier fix](../load-rule.md#a-capacity-that-must-be-confirmed) was reverted.

**Tests.** The 20 former expected failures of `CapacityMeasurementTest`; `TwoBrokerTest`; `ReadQueueTest.readsThatTimeOutInAPauseRefuseNoOtherReadOrWrite` and `aBurstSoonAfterAnOverloadIsNotRefused`;
`ReaderFaultTest.refusalNamesAnOutageThatEndedJustBeforeTheRead`; `ReaderLoadTest`. The simulation now repeats an extended timeout, and counts an answer after the deadline as a failure.
