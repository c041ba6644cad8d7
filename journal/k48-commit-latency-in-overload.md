# Admitted writes queued for 500 ms in an overloaded log

**Found by** the `overload` benchmark, and by the review that [restored](restored-tests.md) the test of release 0.3.0.

**Cause.** [Write credits](write-credits.md) aim at 500 ms for the commit and the readers together. If the log is the bottleneck, all of
that time becomes a queue in front of it: 521 ms in the test, plus 100 ms in the queue for credits.

**Fix.** `CommitLimit` bounds a broker's uncommitted writes to those that commit in 80 ms, at least 512, and a collection's waiting writes to
half of that. A collection can always have 32 uncommitted writes.

It starts after 2 s in which the broker has refused writes and most commits took over 120 ms, and ends with the refusals. So it never causes the
first refusal. If it lowers the commit rate by a fifth, the latency was no queue, and it is off for 30 s.

**Rejected.** The limiter of 0.3.0 had neither condition, so it would refuse writes that a log with 150 ms of disk latency can take. A target
relative to the lowest recent latency drifts upwards under a standing queue.

**Tests.** `WriteCreditsTest.overloadOfTheLogIsRefusedAtFullThroughputAndLowLatency`, and
`overloadOfTheReadersKeepsItsThroughputOnALogWithHighLatency` for the second condition. Both use a simulated clock.

**What remains.** The `overload` benchmark was not run again. Its cores are saturated by searches, and its acknowledgments had a p99 of 165 ms,
at which this limit would hardly start. Its latency gates must be taken as still failing.
