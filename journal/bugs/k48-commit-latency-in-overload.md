# Admitted writes queue for 500 ms in an overloaded log (open)

**Found by** the `overload` benchmark, and by the review that [restored](../restored-tests.md) the test of release 0.3.0.

**Cause.** [Write credits](../write-credits.md) aim at 500 ms for the commit and the readers together. If the log is the bottleneck, all of
that time becomes a queue in front of it: 521 ms in the test.

**An attempt that was undone** (da129811). After 2 s of refusals and slow commits, a broker limited its uncommitted writes to those that commit
in 80 ms, until the refusals ended or the commit rate fell by a fifth. That passed the simulated tests. On real processes, the independent
tester of writes showed that the limit's own refusals kept it on: after a surge of 3 s, about 60% of a load far below the capacity was
refused. One collection's flood also made it refuse 16% of another's writes. Both are worse than the latency.

Another attempt must probe a higher limit, apply to each collection, and be tested with bursts after the overload. The benchmark's
own misses come with saturated cores, which such a limit would hardly change.

**Test.** `WriteCreditsTest.overloadOfTheLogIsRefusedAtFullThroughputAndLowLatency` is expected to fail.

## The latency of answers

A reader that shares its cores waits in the operating system's queue, and reports that as service time. An attempt reported a vector batch's time off the CPU as
queueing delay. In [one pair of runs](../scenario-runs-of-0.5.0.md), the p99 of answers was 200 ms instead of 241, but 15% fewer queries were answered.
On 4 cores, two alternating trials of a stricter variant gave 100 and 104 ms instead of 139 and 130, with 9% fewer answers. It was not kept: the gate still fails, and it refuses
queries that the cluster had the capacity for.
