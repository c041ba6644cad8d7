# Reads that waited for a frozen partition refuse later ones (K41)

**Found by** a [run of `slow-partition`](../scenario-runs-of-0.5.0.md), which failed `refusals_name_a_frozen_partition`.

**Cause.** A refusal names a partition only if it had no replica during that read. Up to one `timeout_ms` of reads wait for the new replica, and then reach the read
queue together, with little time left. One that waits in vain starts the shedding, which also refuses the reads that arrived after the outage.
In a simulation at 70% of the capacity, those were 762.

The run's messages were not kept, so that it had this cause is an inference. The gate also counts the refusals of the last phase, and that run refused queries even before any fault.

**Test.** `ReadQueueTest.readsThatWaitedForAFrozenPartitionRefuseNoLaterRead`, an expected failure. No fix was attempted.

**Fix.** [One load rule](../load-rule.md) later replaced this queue, and no test here is an expected failure any more.
