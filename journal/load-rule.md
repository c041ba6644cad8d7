# One load rule

This is the rule of 0.6.0. [A rule without a stored capacity](load-signal.md) has replaced its target and its overload state.

## Problem

[The read queue](read-queue.md) followed the queueing delay that readers reported. Shedding lowered its target, so batches shrank and [refusals sustained themselves](bugs/k66-shedding-sustains-itself.md).
The merged delay hid the slowest reader, and a deliberate wait for a batch counted as congestion. Failovers had no budget, so a backlog raised the vector calls to 1.56 a query.

## Decision

The root's limit is the completion rate times a target latency. Readers report nothing, and six classes are gone.

| Question | Choice | Why |
|---|---|---|
| Target | 150 ms; 50 ms while arrivals exceed the capacity | In an early model, no single target gave both full goodput and timely answers in overload. |
| Capacity | The highest recent completion rate. It cannot fall under the lower target, and is measured again after 30 s. | With the current rate, the lower limit would confirm itself. |
| Long round trips | A ping, which the peer's network thread answers | The least latency of recent reads rises under a standing queue, and cheap reads hide a search's three rounds. |
| Start of shedding | The backlog exceeds half a timeout of capacity | Waiting for the first expiry answers over 1% of a minute's reads late (calculated). |
| End of shedding | 1 s without a refusal | With 100 ms, an overload of 8% rebuilt its queue again and again, and had a median of 385 ms. |
| Retries | One budget in queries; only a dead stream, or a merger that reports its own failure, is exempt | |

Readers still drop a long call that would expire while it runs. Otherwise each call of a standing queue starts just before its deadline.

## Evidence

`ReadQueueTest` already reproduced the collapse, as three expected failures; they pass now, and its other simulations keep their limits. The simulation of the query tree
got tests of the retry budget and the primaries, but no CPU model.

| Single runs on real processes | Result |
|---|---|
| `benchmarks/failure surge`, 300,000 documents, an assumed goodput of 1,200, on a busy machine | No refusal from 2 s after the pause or the surge. The surge had 62% refusals. |
| 6,000 queries/s with their writes, on 8 cores that hold about 2,000 | 2,400 answers a second, with a mean of 97 ms in the broker's stages. With the ping and overlapping scans, 2,890 and 70 ms. The answers' p99 was not recorded. |
| `benchmarks/failure overload`, while other jobs left the cluster 2 cores | Half of the assumed goodput answered; all latency gates and `refusal_code` failed. It says little. |
| The same with 200,000 documents on 12 shared cores | It answered all 4,200 queries/s for over 30 s, and then slowed, probably because of other jobs. The three latency gates failed; the p99 of answers was 644 ms. |
| `benchmarks/failure reader-kill`, 200,000 documents, 980 queries/s, on the same machine | Passed: no refusal, and a p99.9 of 143 ms |
| `benchmarks/fan-out`, 4 brokers, on the same machine | 18% refused at 1,000 queries/s, at 5 broker core-ms a query |

## Wrong guesses

- A common limit of at least 48 let 48 reads of a stalled reader block an idle broker. It is now at least 256 unless completed reads are slow.
- I first took the round trip from delivery reports that travel with results. A vector reader sends those once a batch, so the estimate could include that interval.
- A change of the simulation's random stream exposed two faults: a cold reader's copy of a batch had no timeout, and the budget could refuse the failover from a merger without readers.

## A target that follows late answers

A second rule lowers an overload's target while answers take over 80 ms, down to half of the capacity. It detects mild overloads from counts over 3 s, and measures the capacity
again sooner if the excess is small, the broker is cold, or the lower limit does not lower the latency.

| `benchmarks/failure overload`, 300,000 documents, 6 reserved Xeon cores, one run each | Offered/s | Answered/s | p99 of answers; refusals; writes (ms) | A typical second's p99 of answers |
|---|--:|--:|---|--:|
| Fixed target | 6,000 | 2,721 | 193; 69; 156 | 130 |
| Adaptive, first version | 7,200 | 3,336 | 345; 131; 241 | 105 |
| Adaptive, with the mild state beneath the severe one | 9,900 | 2,346 | 440; 179; 561 | 120 |

**All three fail**, and their rates differ, so they do not rank the rules. Each has over 300 ms in its first second. The fixed target is late again when it measures the capacity after 30 s.
The first adaptive version was late for 12 s, probably because the noisy peak rate kept it out of the overload state. The last was late in seconds 18 to 22, 40 and 41; the cause is unknown.

A simulated reader with batch costs and 80 ms of fixed latency showed a fault of the fixed target: it takes that latency for saturation, and answers 200 to 370 of 3,600 reads a second.
The adaptive rule answers 730 to 900 of 3,300, and has a p99 of about 100 ms in a lasting mild overload.

That rule is `f454be95`. It was not applied.

## A capacity that must be confirmed

**This rule (`1876f870`) was reverted, because it failed `overload`.** Only the last row of the first table remains; with the fixed rule, 3 of its 8 cases still fail.

Brokers refused requests for tens of seconds on half-idle clusters. `CapacityMeasurementTest` simulates four causes; 18 of its first 26 cases failed with the fixed rule.

| Cause | Change | Last refusal, before; after |
|---|---|---|
| A load steps up while the cluster is cold or slow, so the measured capacity is too low. Under the 50 ms target, a cluster with more latency than that never exceeds it. | The low target ends unless, once in 0.5 s, the latency is below 80 ms and the completion rate is near the capacity. "Near" is a third of the excess arrivals, and at most half of the capacity. | To the end of the run (17 s); under 2 s in 15 of 16 cases, and 5.7 s in the other |
| Every read takes over 150 ms without a queue, as while one of many readers is silent. The limit then falls with every completion. | The normal target is 2.5 times the base latency, up to 300 ms. The base is the latency while arrivals are below the capacity. | To the end of the run; none at 200 and 250 ms |
| A load starts from idle, and its backlog is compared with a completion rate that is still rising. | The backlog is compared with the rate that the current limit admits. | At 60; 90; 120 ms of latency: 0.4 s; 0.8 s; to the end. Now none; 0.5 s; 0.6 s |
| The end of an outage releases a second of reads at once, and the broker sheds the next ones. `slow-partition` showed refusals that named no partition. | Reads that have waited for a snapshot count neither as arrivals nor as backlog. | Up to 0.5 s in 5 of 8 cases; in 1, which is the previous row's |

In five simulated minutes at three times the load, 0.24 to 0.75% of the answers took over 150 ms before, and 0.25 to 0.71% after.

| Tried in the simulation | Result |
|---|---|
| A constant normal target of 300 ms | Up to 1.7% late answers, from the overload's start and each new measurement |
| An integral of the evidence in place of the 0.5 s timeout, without the latency condition | The limit's constant term kept small capacities confirmed, and refusals lasted to the end. |
| No shedding until the cluster is saturated | The first 200 ms of an overload were answered late: 1.2%. |
| A normal target of up to 400 ms | No further case passed. |

The higher target exposed an unfair order: among 5,000 collections, one with two running reads waited behind all idle ones until it was refused. Up to three running reads now count as none.

I rejected a probe of the limit's effect on the completion rate by reasoning. With ten brokers, one broker's limit hardly changes the common latency, so each would always find more room.

### The higher target hid an overload

That rule passed `overload` once and then failed it on a quiet host: from the new measurement at 8 s on, answers took 500 ms and twice as many writes were admitted.
The simulation had neither writes nor noisy arrivals.

| Guess | Change | `overload` on 6 cores of a heavily loaded Xeon, 300,000 documents, 5,400 queries/s |
|---|---|---|
| | | p99 of answers 1,168 ms, of acknowledgments 4,092 |
| The writes' limit grew with the reads' limit, and their backlog kept the low target from being confirmed in 0.5 s. | Writes follow the 150 ms target. The timeout is half of the overload's age, up to 4 s, and the limit admits 40% of the capacity meanwhile. | 919 and 815 ms, so it was at most one cause. |
| From a trace of that run: the base latency followed the queue, and the 300 ms limit made completions so bursty that their peak, 2,400 to 3,700 a second, exceeded the 2,700 arrivals. The overload was never detected again. | Once an overload is confirmed, the base cannot rise until the shedding ends. | Not run there |

The first change (`b8ec9854`) also failed on the quiet host, from second 6 on. The second (`429b734b`) never ran on real processes. A last version, "Judge an overload's low limit by its latency alone", had the
fixed rule's overload state. On 8 shared cores it failed from second 5 on, with a p99 of 679 ms. The fixed rule failed beside it with 710 ms and a quarter of the answers, so that machine could not rank them.
The fixed rule's latest run on a quiet host had passed, so it is back. The reverted rule had cut the refused queries of `pinned-cursors` from 24,935 to 2,371, in one run each, and that scenario failed with both.

The simulation does not reproduce the second cause. I also let the capacity follow a rising completion rate while that is below half, or a third, of the arrivals. It would save
a measurement at an overload's start, but 6 and 3 of the 15 cold starts were refused for longer. The rule ended with more constants than the one that it was to replace. A peak is a poor estimate of a capacity, and a mean over saturated time is the next thing to try.

## Open

- An overload of under 15% keeps the higher target, so its answers take over 150 ms. So does a loss of capacity at a constant load, until the remembered capacity has decayed.
- Mergers keep their own timeouts for suspicion (`HeartbeatJitter`), and a root that is itself paused for 300 ms takes its peers for silent.
- A result that is too large is still discarded and requested again with a permit.
- The warm-up changes no document, so the readers' write path is cold when a cluster becomes ready.
