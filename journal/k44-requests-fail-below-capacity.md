# Requests fail in a restart or on a new cluster (open: K44 to K46, K62, K64, R2)

- **Found by** the developers' fault runs and the independent review of 0.4.0.
- **Symptom.** A single fault, a rolling restart or the first requests of a ready cluster sometimes get `overloaded` or `deadline_exceeded`.
  `FaultTest` accepts 20% of failures, so it could not show this.
- **Cause.** Not established. A new JVM needs several times the CPU for a request, and a cluster under 100,000 rows is ready without a warm-up.
- **Fix.** None, apart from [the read queue's](k47-read-queue-sheds-below-capacity.md).
- **Test.** The first four tests of `AvailabilityTest` accept no failed request, and are marked as intermittent expected failures.
  Their load is at most 50 requests/s, far below the 70% of the capacity at which most of these failures were recorded.
