# A read limit without a stored capacity

## Problem

[The rule of 0.6.0](load-rule.md) [refused reads below the capacity](bugs/refusals-below-capacity.md) for up to 30 s. The goal was that refusals end within 2 s after the load
fits. The difficulty is `overload`, which needs answers within 150 ms: a limit that throttles a slow idle cluster and one that protects a saturated cluster show a broker
the same rates and latencies.

## Decision

The limit is still the completion rate times a target, but `LatencyTarget` computes the target from the last 50 ms of results.

| Input | Source | Why it is needed |
|---|---|---|
| The wait in the queue, and for the other queries of the batch | Each reader's result; mergers average them | Only this part of the latency falls with the limit. The maximum over readers would count one stalled reader [as a queue](read-queue.md). |
| Arrivals for each completion | Each root sends its own, and readers return the mean | A reader with a cost for each batch is always busy, so only the size of the excess tells whether larger batches could serve the load. The mean gives all brokers one target, without any clock. |
| Idle CPU time of the broker's machine | `/proc`, every 100 ms while reads arrive | No reader sees the queue of a saturated broker. |
| The latency of reads beside at most 64 others | The broker; it decays in 3 s | Other programs can keep the CPUs saturated whatever the limit is. |

A review's prototype instead probed the base latency, with all brokers lowering their limits at the same wall-clock time. It was unfair by 5 to 1 at 1.5 times the capacity, and depended on the clocks.

## What failed on the way

All rows but the last are simulated.

| Version | Observation | Change |
|---|---|---|
| Readers reported only their queue | A closed loop forms one large batch without a queue: 60% to 89% late answers at three times the load | The time for the batch's other queries counts too. |
| The base latency moved an eighth of the way with each sample | One sample lifted the limit just above the sampling threshold. With saturated CPUs and 100 ms reads, 399 of 2,000 reads a second were answered to the end. | A mean by time, which one sample can replace |
| The base doubled the target | 2.4% to 4.8% late answers on shared cores | It only bounds the discount for saturated CPUs. |
| Readers averaged the demand over 50 ms | Brokers send in bursts, so the mean alternated between theirs: 795 against 2,993 answers a second | 200 ms |
| The demand was sampled when a read started | That is just after a batch, when the completion rate peaks. Twice the capacity kept the high target, with a median of 398 ms or more. | It is sampled at arrivals. |
| The fairness factor only raised limits, and a shed read waited for the whole target | Fair at 1.1 times the capacity in one of two models, but a median of 575 ms at 1.5 times | Both directions, and half of that wait |
| Shedding needed 100 ms of saturation | A restarted broker's growing limit sends bursts, which look like saturation | Two target latencies |
| The backlog was compared with a rate that decayed between batches | In a trace of `pinned-cursors`, a gap of 300 ms started the shedding with 444 waiting reads, at about 2,000 arrivals a second | The rate as of the last completion |

`TwoBrokerTest` failed 8 of 40 cases on the first ten new seeds (1,001 to 1,010), and 1 of 40 on the next ten with a later version. The rule changed after each, so those seeds were used for tuning.
The final rule passed seeds 3,001 to 3,010 at the first attempt. Its restart cases and the harder overload case then passed 30 further seeds.

## Results

[The real runs](scenario-runs-of-0.7.0.md) are in their own entry. These are simulated, with seed 1, two brokers and a capacity of 4,000 reads a second.

| Load | Answers a second, by broker | p99 of answers, on separate; shared cores |
|--:|---|---|
| 1.1 times | 1,590 and 2,197 | 335; 536 ms |
| 1.5 times | 1,794 and 1,811 | 147; 222 ms |
| 2 times | 1,671 and 1,662 | 88; 90 ms |

Of 200 random faults at 50% to 70% of the capacity, 197 failed no read from 2 s after their end. One pause failed reads for 2.7 s. In the other two, the server ran at 3% of its speed, and failures
lasted for 3.3 and 5.1 s; the simulation keeps that speed for a batch that has started, which probably explains them.

## The prototype's writes of 2.2 s

One run of the prototype on a disturbed host had that median. Its output was not kept, so these two causes are inferred.

- The limit on writes is a multiple of the read limit and of the square of the completed share, and the prototype's target followed its base latency. In a simulated overload with pauses and 100 ms of added
  latency, it allowed up to 870 writes in flight, against 32 in 0.6.0 and 45 now.
- The replayer sends a document's next write only after the previous one has ended, and counts that wait. Once a round trip is longer than the interval of a hot document's writes, their chain grows
  for the rest of the run. The first run of this rule showed that: with [a slow client](bugs/client-batch-lock.md), refusals took 103 ms and acknowledgments up to 25 s, although the traced limits were normal.

## Open

- A mild overload has slower answers than in 0.6.0, because the rule tries larger batches first.
- At 1.1 times the capacity, one broker can queue its reads and refuse none while the other sheds the whole excess.
- With reads of 200 ms, the refusals after a cold start lasted for 2.5 s in one simulation. Reads of over 400 ms without any wait still get a limit of a few dozen.
- If other programs saturate a broker's CPUs, reads take 45 to 60 ms at any load, and over half of them are refused, the low target can sustain itself. This follows from the formulas; no run showed it.
