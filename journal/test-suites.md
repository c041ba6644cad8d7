# How many test suites run at once

**Problem.** `bin/test` took 20 minutes on 32 cores, because Maven tests a module only after those that it depends on. The goal is 10.

| Option | Result |
|---|---|
| Build once; then the modules, the console and six clusters at once | 12.9 minutes and 171 core-minutes, at a load average of 60 to 96. In a second run, `ConcurrentLargeWritesTest` and `FetchBurstTest` missed their 1 s timeouts. |
| Build once; then the modules and the console at once; then four clusters at once | Chosen. The cluster tests have the load for which they were written. |

**Wrong guess.** The mean use of 13 cores suggested room for everything at once. But clusters start in bursts of ten compiling JVMs, and the tests that
assert a timeout fail in such a burst.

**Not tried.** Sharing one cluster between test classes, and running only the tests that assert timeouts in a quiet phase. The goal needs one of them.
