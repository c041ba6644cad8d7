# Fewer wake-ups between client, broker and reader

## Problem

At 900 queries/s of `whole-corpus`, the brokers and the replayer took 2.4 core-ms a query, and both lanes together 2.9. A query
comes with 1.9 write requests, so that is about 0.8 ms for each HTTP exchange. 34% of the broker's samples and 42% of the
replayer's were in the kernel, mostly `futex` and context switches: every request woke a poller, a carrier thread, the JDK's
timer thread and a Netty event loop, on virtual CPUs where a wake-up is expensive. The work itself, parsing and fusing and
writing JSON, was under a fifth.

## Options

| Option | Why, or why not |
|---|---|
| An asynchronous broker on Netty's event loops | It would remove hand-offs but keep two system calls for each exchange on each side, and every read path would become a state machine |
| HTTP/2 | Multiplexing does not join writes to the socket by itself, and each stream still gets its own wake-up |
| Merging writes in the client | Changes the semantics: merged requests share a `commit_ts` and fail together |
| **`/v1/batch`, used by the Java client when it is busy** | Requests stay independent. One read starts many virtual threads on a carrier that is already running |

Responses are streamed in completion order, so a request that waits for `min_ts` delays no other. The body is two lines for each
request, not one JSON document, so one malformed or too deeply nested request cannot fail its neighbours. Once any request has
started, a failure closes the connection: an error status would tell the client that no write had committed.

The client batches only from 32 calls in flight, and waits 50 µs for each, at most 8 ms. A sequential caller never waits.

Two smaller changes remove the next wake-ups. A keyword reader now answers up to 16 searches before it sends a message. Reads
wait on one timer that ticks every 10 ms, because `parkNanos` on a virtual thread wakes the JDK's timer thread twice.

## Result

1,600 queries/s, 1M documents, servers and replayer on 8 vCPUs of a busy machine. Single 30 s runs; other commits landed between
them, but none that was aimed at these two processes except a shorter write path in the last row.

| Core-ms a query | Brokers | Replayer |
|---|---:|---:|
| One exchange for each request | 0.89 | 0.70 |
| `/v1/batch` | 0.51 | 0.50 |
| With keyword batches and the shared timer (not separated) | 0.37 | 0.44 |

A client that sends single requests gets only the last row's changes. In the comparison with OpenSearch, the peer's client
batches its writes too.
