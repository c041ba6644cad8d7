# A batch stays whole

## Problem

A vector batch averaged under 5 queries at saturation, and a scan needs 30 or more to be cheap. Each step divided what the one before had collected: a small
cluster's root had no window, the router moved queries to the replica with fewer pending ones, and the reader gave each free core a batch of its own.

## Decision

| Step | Choice | Rejected |
|---|---|---|
| Root | One window for all collections, lanes and rounds. Its interval follows the number of open queries. | An interval by rate: a sequential client has a high rate, and would wait for nothing. |
| Replica | A matching gives each partition one primary. The primaries rotate with cluster time, which keeps all replicas warm. | Copies of batches for the idle replica cost scans. A choice by the query's snapshot sends later pages elsewhere. |
| Small collection | One reader gets all partitions, until the replicas together use 60% of one reader's cores. | Dividing its partitions adds a probe, a second set-up and a second top-k. This was reasoned, not timed. |
| Reader | A scan borrows threads for its rows. Two scans may overlap. | Splitting a call by partition, which a reader with one busy partition cannot do. |
| Waiting | Scans start up to 20 ms apart, but only while the machine is over half busy. | See below. |

## Measurements

`whole-corpus`, 1M documents, ten processes on 8 cores of a busy Xeon, with AVX2 only. **Each row is one run, and other commits landed between them**, so only the batch sizes
are this work's alone. The two rows marked * differ in nothing else.

| Build | Queries/s | Vector batch | Vector; keyword core-µs | p50; p99 (ms) |
|---|--:|--:|--:|--:|
| First version, with the old admission | 1,800 | 79 | 4,480; 1,956 | 55% refused |
| With [the load rule](load-rule.md), and no restart call by call | 1,800 | 21 | 1,756; 1,106 | 47; 369 |
| No split between replicas of one machine * | 1,800 | 37 | 1,353; 949 | 41; 83 |
| Keyword batches paced too * | 1,800 | 39 | 1,384; 986 | 45; 184 |
| Waiting by CPU pressure, without that | 2,200 | 56 | 1,321; 1,020 | 60; 211 |
| Two scans overlap | 2,200 | 40 | 1,228; 857 | 41; 107 |

## What failed

- **The first version collapsed.** I blamed the old admission, which counted the wait for a batch as congestion. The profile showed another cause: one expired search with a filter
  aborted its batch, and the reader repeated all others one at a time. A batch now runs for at least 250 ms, and restarts whole without its abandoned calls.
- **Replicas of one machine split their batches**, because a JVM there is told that it has half of the cores, and so reported twice its CPU use.
- **Pacing keyword batches** raised them from 5 to 13 queries and saved nothing. Its commit is "Pace keyword batches under load".
- **Waiting by rate alone** raised the median from 10 to 25 ms at 1,000 queries/s on 100,000 documents, with 3.3 of 8 cores busy. A full reader failed its latency gate
  at 2,556 searches/s with a quarter of its cores busy. Waiting now follows the machine's idle time. Neither case was timed again; on `tenants` the median fell from about 20 ms back to 11.
- **The root's window gained nothing measurable on `tenants`:** 2,171 core-µs before and 2,194 after, at 3,000 queries/s. It therefore starts at 24 open queries, not 8.

The reuse of a wide snapshot selection for 10 ms was not timed by itself.
