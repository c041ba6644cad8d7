# How many test suites run at once

**Problem.** `bin/test` took 20 minutes on 32 cores, because Maven tests a module only after those that it depends on. The goal is 10.

| Option | Result |
|---|---|
| Build once; then the modules, the console and six clusters at once | 12.9 minutes and 171 core-minutes, at a load average of 60 to 96. In a second run, `ConcurrentLargeWritesTest` and `FetchBurstTest` missed their 1 s timeouts. |
| Build once; then the modules and the console at once; then four clusters at once | Chosen. The cluster tests have the load for which they were written. |

**Wrong guess.** The mean use of 13 cores suggested room for everything at once. But clusters start in bursts of ten compiling JVMs, and the tests that
assert a timeout fail in such a burst.

**Not tried.** Sharing one cluster between test classes, and running only the tests that assert timeouts in a quiet phase. The goal needs one of them.

## A phase for tests that measure CPU time

`AvailabilityTest.aFlushOfABacklogLeavesASharedCoreToSearches` failed one of three full builds of 0.7.0, with a share of 26.0% against its limit of 25%. Three other clusters could use its core.
In one run without them, the share was 19.3%. So `bin/test` now runs `AvailabilityTest`, `NewClusterTest` and `SearchBesideImportTest` last, one at a time. No limit of theirs changed.
They take about 5.5 minutes together, so a build on 32 cores takes about 4 minutes longer (calculated).

A share of the elapsed time, in place of the three nodes' CPU time, would need no such phase. It was rejected: other load on the core would then hide an indexer that is not paced.
The margin stays small on slow cores, where [the JIT compiler takes most of the share](bugs/k39-drain-takes-cores.md#the-floor-of-4-was-too-high).
