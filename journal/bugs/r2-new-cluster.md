# A new cluster that reported ready failed its first searches (R2; K46 at light load)

- **Found by** the independent review of 0.4.0. The README's first search also got `deadline_exceeded` on a busy machine.
- **Symptom.** On 4 cores, at 50 requests/s right after 2,400 documents, 254 and 378 of 488 searches failed in two runs (the second with JVM logging).
  The first errors were "No reader answered"; the read queue then shed.
- **Cause.** The class loading and compilation logs showed that "ready" came before the read path had ever run.
  - A reader's warm-up ended after 0.4 s of CPU time, which class loading used up before the first head was sealed. In the first 3 s of traffic a
    keyword reader loaded 503 classes (segments, filters, ICU, the Vector API) and a vector reader 349. Searches then waited for each kernel's compilation.
  - A broker with under 100,000 rows sent itself no search. Its first one loaded 166 classes.
- **Fix.**
  - `LaneWarmUp` does a fixed amount of work, which seals heads and searches the runs with each kind of filter.
  - A reader reports that this warm-up is running. Brokers use it only as a last resort until then, and the controller moves no replica to it.
  - A starting broker waits for those readers, for 30 s at most. `ReadPathWarmUp` then reads an empty collection through HTTP and the readers.
- **Test.** `NewClusterTest` had 20 failed requests without the fix, and none in two runs with it; the slowest search took 549 ms.
  Also `WarmUpTest`, `ReadinessTest` and `ReaderPoolTest`. The load above failed nothing in two runs, and the check that found the bug passed three of three.
- **Cost.** `cluster up` on 4 cores took 27 s, against 18 to 24 s. A broker opens its port about 2 s later.

| Attempt, one run each on the load above | Failed searches, of 488 |
|---|---:|
| Kernels compiled in the background | 131 |
| That, and C2 at nice 10 | 213 |
| Searches at nice 0 | 160 |
| All three | 29 |
| The fix with 48 rounds and 32 searches, instead of 128 and 256 | 62 |
| The fix, and C2 at nice 5 or 10 | 0, as without it |

**Open.** K46 was measured with 1M documents at half of the goodput, where the JIT compilers need cores that the requests also need. That was
not run again, and this fix does not remove that work: `NewClusterTest.aNewClusterHasHalfOfItsLaterCapacity`, an expected failure, gets `overloaded` on 4 cores
at up to 300 searches/s from the first second. With 100,000 documents, a load that rose from 60 to 300 requests/s over 40 to 50 s failed nothing in three runs.

In a later run of that test on 4 cores, the JIT compilers took 1.7 to 2.2 cores during the load, and the search threads about 0.3. That run and one on 6 cores failed no request.
No further fix was attempted.
