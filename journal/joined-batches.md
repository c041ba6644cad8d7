# Joined batches and aligned dispatches

## Problem

`benchmarks/fan-out --brokers 4` cost 6.2 to 6.7 broker core-ms a query at 1,000 queries/s. Sockets, Netty and gRPC took 45% of that, the bookkeeping of responses 13%,
parsing 9%, dispatching 7%, merging 5% and the proof 4%. A merger sent each root's batch separately, each of a query's 400 results locked the shared memory quota, and a fetch cost ten messages.

## Decisions

| Change | Why |
|---|---|
| A merger joins the batches that have one scope | Its cost for each reader no longer grows with the number of roots. |
| Memory is acquired in steps of 4 KiB | Most results skip the lock. |
| Roots dispatch at multiples of one interval on the wall clock, and mergers 0.35 intervals later | A query would otherwise wait for the worst phase of all mergers. A wrong clock costs only latency. |
| A merger flushes results up to four times an interval | Fetched documents share messages. |
| With over 48 open queries, fetches go through the mergers | They travel in messages that are sent anyway, for a second hop. |

## Measurements

4 brokers, 400 simulated readers, 2,000 queries/s, three trials of one run each. The Xeon was shared, with a load average of up to 42 on 20 cores. **No change was timed by itself, and the noise exceeds most differences.**

| Build | Broker core-ms | Reader messages a query | p50, ms | Trials with refusals |
|---|---|--:|---|--:|
| Before | 3.43; 3.31; 4.63 | 23 to 25 | 286 to 609 | 1 |
| Joined and aligned, with the memory steps | 3.16; 2.97; 2.84 | 25 | 212 to 275 | 1 |
| With paced flushes, and all fetches through mergers | 3.09; 2.74; 3.26 | 20 | 108 to 138 | 1 |
| Final, in a quieter minute and with twice the simulated readers' threads | 3.30; 3.08; 3.17 | 31 | 31 to 33 | 0 |

The last run refused 21% at 3,000 queries/s, when the machine was busy again. The goal of 2 core-ms is not shown. Between the profiles at 1,000 before and 2,000 after,
bookkeeping fell from 13% to 7%, and dispatching from 7% to 4%.

## Wrong guesses

Reading candidates without an object for each id should have halved the proof. It fell from 8.5% to 7.3% of the profile. A heap that replaces its head took the merge from 8.8% to 7.4%.

## Untried

- Probing four partitions would halve the candidates (calculated).
- Packed hits would save part of the 12% for parsing. Messages are still over 40%.
- Omitting the fetch round on a small cluster would save 7 of a median of 44 ms, but needs documents that may not rank.
