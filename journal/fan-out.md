# Fan-out, admission control and broker CPU

## Problem

A hybrid read is two lane calls and a fetch, and hundreds of calls on a large cluster. A dead, paused or refusing replica must
cost no request, overload must be refused quickly, and the broker's CPU counts against goodput.

Figures come from a throwaway harness: one broker process with a 448 MiB heap, four fake readers with canned 100-hit answers in
another, and open-loop Poisson load. The 32-vCPU virtual machine was shared with builds (load average 20 to 70), and each figure
is one run unless a range is given. They show directions; they are not benchmark results.

## Calls

The [merge tree](merge-tree.md) has replaced the calls of this section.

The request's virtual thread drives its own calls. It parks until the last response or the next hedge time, so a hybrid read is
woken twice, with no timer thread and no chain of futures.

A hedge may have to split one reader's partitions between several others. Each round is therefore a tree: a call is answered by
its own response or by all of its replacements, never by a mixture. Hedges, failover and retries are the same operation, in
every phase.

| Trigger | Action |
|---|---|
| Refusal or broken stream | An untried replica at once; then tried ones, with a backoff from 10 to 320 ms |
| No answer after the hedge delay (mean + 4 deviations, at least 25 ms) | Hedge, within a budget of one for 20 lane calls |
| The same, and the reader has sent nothing in that time; or a third of the timeout has passed | Failover outside the budget |
| `overloaded` from every replica | Passed on as 429 |

One keyword reader that covers the collection needs no statistics round. If failover split such a call, each part would score
with local statistics and the answer would be wrong with no error. That round is abandoned instead, and restarted with one.

With several readers, each is asked for mean + 4 deviations + 2 of its binomial share of the top k: 6 hits instead of 100 at 200
readers. A reader whose last hit is above the merged k-th is asked again at full depth.

`window_exhausted` cannot be decided from one extra hit a lane, because that hit may be in the fused list through the other
lane. A last page with a full window repeats the lane at the fused list's length plus one; other pages pay nothing.

## Admission control

[admission.md](admission.md) has the limit that replaced the one below; the queue is unchanged.

A fixed concurrency limit cannot fit both 2 cores and 400 readers, and refusing on latency alone refuses on a cold JVM. The
limit adapts to hold the median at 45 ms, and shrinks only while at least half of it is in use. Reads over the limit queue.
Only a queue that has not drained for 700 ms counts as overload.

Vector readers with a simulated capacity of 1,000 reads/s, offered 3,000/s, after the first 2 s:

| Under overload | Admitted/s | Admitted p50, p99 (ms) | Refused p50, p99 (ms) |
|---|---|---|---|
| Every excess read waits 40 ms, newest first | 976 | 44, 77 | 41, 72 |
| **A short queue; the rest are refused at once** | 976 | 44, 66 | 0.5, 41 |

Nothing was refused at 70% or 90% of capacity, or right after the overload.

What still misses:

- In the first 2 s of a step to 3x, admitted p99 is about 210 ms. I expected the eviction of old waiters to fix that, and it did
  not (208 ms before, 214 ms after). It is kept because they would fill the short queue.
- When the broker's own CPU is the bottleneck, requests queue in the scheduler before any handler runs. On 2 vCPUs, a 3 s step to
  12,000/s admitted 4,100/s with p99 264 ms. With one carrier thread, a cold JVM and 4,000/s it collapsed: latencies of seconds,
  and more CPU in garbage collection than in handlers.
- A cold broker on 2 vCPUs refused reads at 2,000 to 3,000/s during its first 25 s, while the JIT used 21 s of CPU.

## Cold start

At 200 reads/s from the first request, p99 over 2 s was 348 to 641 ms. Running the parsers, fusion and response writer 300 times
and sending one probe before serving brought it to 153 to 247 ms (three runs each, alternating).

## CPU

The goal was 100 to 150 µs a hybrid read, and it is missed.

| Broker process, 4,000 reads/s | Hybrid read (µs) | Context switches a read | `GET /healthz` (µs) |
|---|---|---|---|
| 8 carrier threads, 2 event loops | 839 | 9.0 | 377 |
| 2 carrier threads, 1 event loop | 515 | 4.7 | 282 |
| Pinned to 2 vCPUs | 414 | 8.4 | 204 |

The `/healthz` figures include 80 to 110 µs of JIT compilation. An early experiment measured 29 to 36 µs for a JSON request on a
saturated Helidon server, so most of the cost here comes with running far below saturation on this machine. `perf` agrees: 46%
of the samples are in the kernel, two thirds of those in context switches and wake-ups, and no broker method is above about 1%.
In Java samples, writing the response is 18% and parsing readers' batches 9%.

The next gains are fewer wake-ups: fewer carrier threads and event loops for a broker (the second row), then one round trip
less by returning the keyword lane's top documents with its hits.
