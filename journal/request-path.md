# The request path: Netty, paced event loops and one carrier

## Problem

Brokers took 707 core-µs for a query and its 1.9 write requests, each sent as one HTTP request. The hardware bound is about 50. On `tenants`
they cost about as much as either lane. The profile was flat:

| Part of a broker, `whole-corpus` at 2,000 queries/s | Approximate share |
|---|--:|
| Helidon and our framing around it | 10% |
| HTTP system calls and the JDK's socket pollers | 14% |
| Scheduling virtual threads | 12% |
| gRPC with its system calls | 15% |
| Parsing readers' responses; fusion | 4%; 3% |
| Writing JSON; parsing it | 8%; 6% |

Parsing a write of 400 bytes took 15 µs. My reading is that each step runs with cold caches, on another core than the last. I had no hardware counters to confirm that.

## Method

The machine (a Xeon VM) was heavily loaded by other work, and consecutive runs differed by more than most changes gain. Two set-ups gave usable figures.

- **Cluster:** `benchmarks/goodput tenants` at a fixed 3,000 queries/s, with 1M documents, on 8 reserved cores, under a profiler.
- **Side by side:** the variants run as further brokers of one cluster of 8,000 documents, at the same time. Each gets 800 to 1,000 queries/s with their writes.
  The figures are three consecutive windows of 12 s of one run, after at least 36 s of warm-up.

## Results

| Cluster | Broker core-µs in each run | Query p50, ms |
|---|---|---|
| Helidon | 604; 609 | 10; 12 |
| Netty on paced loops | 492 | 13 |
| With the smaller changes below, and the batch window, which landed between the runs | 466 | 18 |
| With one carrier thread | 415; 363 at 3,400 queries/s, when all roles were cheaper | 18; 21 |

| Side by side | Without | With | Decision |
|---|---|---|---|
| Pacing (`real-text`, one carrier) | 653; 656; 640 | 577; 576; 571 | Kept |
| One carrier thread instead of two | 587; 557; 527 | 488; 509; 475 | Kept on up to 8 shared cores |
| Four times the interval, up to 3 ms | 532; 503; 521 | 444; 444; 469 | Near capacity the interval is at its limit anyway, and a query waits about six of them |
| The event loop as the virtual threads' carrier | 532; 503; 521 | 460; 438; 443 | Only 3% below one ordinary carrier (467; 451; 459). It needs a private JDK constructor, and a monitor can deadlock the loop |
| C2's default inlining limits | 587; 557; 527 | 573; 546; 515 | The first full-rate window cost 1,705 instead of 920 |
| The batch window's timer on the event loop | 560; 486; 466 | 552; 489; 470 | No gain |
| Netty's pooled allocator, and no thread tracking | 560; 486; 466 | 563; 498; 498 | No gain |
| No uncommon traps, to save recompilation | 577; 576; 571 | 638; 643; 634 | Worse |

The runs of the second, fifth, sixth and seventh rows refused up to a tenth of their queries, because the machine was overloaded. The rejected variants
are JVM options or a few lines, and were not committed. One sequential client's median search took 1.88 to 2.02 ms before and 1.72 to 1.85 ms
after, in two clusters side by side; the readers had changed too.

## HTTP

Helidon parsed only request heads, because six classes of ours did its framing, timeouts and shutdown. Each request cost a failed read, an `epoll_ctl`
and two poller threads. Netty, which gRPC already brings, reads a request in one system call on the loop that also serves the readers' streams.
Handlers still block, on a virtual thread for each request. The `http` package is about as large as before, and the release has 34 jars fewer.
Jetty was not built: it cannot share gRPC's loops or their pacing.

**Pacing.** A loop with 16 or more client requests in flight polls every 10 µs times that number, and at least every 2 ms. My first rule used the rate of events,
but one sequential client produces thousands a second and would have been delayed. With an interval proportional to the requests in flight,
a closed loop of any size still reaches over 10,000 queries/s on each event loop (calculated). When a broker is saturated, events accumulate by themselves
and pacing probably gains little, as in [an earlier trial](broker-cost.md).

**One carrier.** Two carriers wake each other and share locks. With one, a long computation on a virtual thread delays every request, so facets of over 64 KiB
are now merged on platform threads, as large bodies and highlights already were.

**Faults in the new server**, which the existing tests passed:

| Fault | Cause | Test |
|---|---|---|
| After a client had closed its side, its pipelined requests got no response | Netty 4.2.17 deletes a socket without events from the epoll set, and later modifies it there. A blocked write takes the same path | `RequestFramingTest` |
| Such a client's whole socket buffer was read into unreserved memory | Netty ignores paused reads after `EPOLLRDHUP` | `NetworkLoopTest` |
| 36 KB of allocation for each query | The analyzer's thread-local buffers had lasted for a connection | None; found in the profile |

`HalfCloseEpollHandler` corrects the first two. A checkout that had built 0.5.0 also kept the service file of the deleted DNS resolver, and no log node started;
an empty file now overwrites it.

## Smaller changes

Shares of the broker's samples on `tenants`, one run before and one after. They were not timed separately.

| Change | Before | After |
|---|--:|--:|
| Fusion in arrays, with objects only for the page | 4.4% | 3.0% |
| One decoder for a document's attributes | 3.1% | 2.7% |
| No thread-local buffer on a virtual thread | 1.5% | 0 |
| Write credits are updated every 40 ms while they suffice | 2.2% | 1.1% |
| No scan for `timeout_ms` in a small write | 0.7% | 0 |
| A stream's messages are sent by the caller, not by a further thread | 2.6% | about 1% |

On 200 partitions, each write read 200 manifests to find a lost segment (2.4%); the view now knows whether any partition is damaged.
I expected the attribute decoder to cost a third as much. It allocates far less, but takes almost the same time.

## Between nodes: gRPC stays

Plain frames could remove only gRPC's own code: protobuf, system calls and encryption remain. With batches, that code is this share of each role's samples:

| Run | Broker | Keyword reader | Vector reader |
|---|--:|--:|--:|
| `whole-corpus`, 1,800 queries/s | 3.6% | 1.2% | 0.7% |
| `tenants`, 3,000 queries/s | 3.8% | 2.3% | 2.4% |
| TLS, 8,000 documents, 700 queries/s | 7.1% | 6.0% | Not measured |

That is 1 to 2% of the cluster, for a second port, handshake and keep-alive. No prototype was built. In the last row, encryption took 6.9% of the broker, with
HTTPS, and 3.4% of the reader. Hundreds of readers were not measured.

Hits are not packed either. Parsing them takes 2 to 3% of a broker, and fusing them 3 to 7%. I estimate that packed ids would save half of that.

## The replayer

Against a stub that answers after 30 ms, with four carrier threads, the replayer offered 8,000 `real-text` queries/s and their writes for 393 to 405 core-µs a query.
A quarter of that parsed hits that only sampled answers need. With `LazyHits` it takes 303 to 315, or 2.5 cores; that run was later, on a less loaded machine.
Neither run updated the reference.
