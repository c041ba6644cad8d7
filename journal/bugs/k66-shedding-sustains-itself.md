# Shedding sustains itself below the capacity (K66, K67)

**Found by** [runs of `benchmarks/fan-out`](../scenario-runs-of-0.5.0.md), in which 16% to 48% of the searches failed at rates that other trials answered.

**Symptom.** 3 brokers and 90 simulated readers on 6 cores of a shared machine answered 2,500 queries/s. In every second trial of 10 s, the process of the client and the readers
was paused for 0.8 s, which is 2,000 queries. The table has the failed pages, of about 25,600 a trial.

| Target of the queueing delay | | Pause | | Pause | | Pause |
|---|--:|--:|--:|--:|--:|--:|
| As released | 0 | 8,541 | 899 | 2,200 | 0 | 5,378 |
| Always 40 ms | 1,181 | 9,826 | 0 | 2,378 | 0 | 2,492 |

After the first pause of the first row, the refusals lasted into the next trial. Each thread's CPU time was sampled:

| Cores | Before the pause | 2 to 9 s after it |
|---|--:|--:|
| The brokers' network and request threads | 2.6 to 2.8 | 1.8 to 2.1 |
| The brokers' JIT compilers | up to 0.3 | 0.1 to 1.2 |
| The client and the readers | 2.2 | 2.3 to 2.7 |
| Idle | 0.7 to 0.9 | 0.5 to 0.8 |

Of three earlier runs at this size, one answered 3,000 queries/s but failed 279 pages at 2,000. One refused up to a quarter in two of five trials at 2,000, and in every faster trial.
The third ran beside a compilation.

**Cause.** One wrong decision is shown in simulation. `CongestionWindow` lowers its target from 40 ms to 10 ms, or 20 ms for the shared window, while it sheds or has a backlog.
Shorter queues make smaller batches, and much of the cost is by the batch: the brokers took 2.5 core-ms a query at 1,000 queries/s, and 1.0 at 3,000. The capacity
then falls below the load, and each refusal extends the shedding. A simulated reader that refused nothing before a surge of 1 s still refused 14% (shared window)
and 31% (a collection's window) of the same load 5 to 10 s later.

The real runs fit that, but do not prove it: the cores were nearly full, and after a pause the compilers and the client took more of them.
K67 was recorded on an earlier build and not compared with 0.3.0 again; its test shows only that one collection is refused below saturation today.

| Attempt | Result |
|---|---|
| A target that falls as the share of refused reads rises | Fixed only a collection's window. Of two equal brokers, one got 0.43 times the other's answers. |
| Always 40 ms | Passed every simulation, but the table above shows no clear gain. [An earlier measurement](../read-queue.md) of overload had a p99 of about 160 ms with a target of 20 ms and 125 ms with 10 ms, so it would probably worsen [K48](k48-commit-latency-in-overload.md). Not taken. |

**Tests.** `ReadQueueTest.theSharedWindowStopsSheddingWhenSmallBatchesCostCapacity` and `aCollectionStopsSheddingWhenSmallBatchesCostCapacity`, both expected failures.

**Fix.** [One load rule](../load-rule.md) later replaced this queue, and no test here is an expected failure any more.
