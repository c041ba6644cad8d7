# Keeping the replayer and the reference out of the measurement

All figures are from a shared 32-core AMD EPYC machine with a load average of 20 to 65, so they show directions, not limits.

## The HTTP client

The first client used `java.net.http`. Replaying 800 queries and 1,500 write requests a second against 100,000 documents,
per-thread CPU time showed its single selector thread at 0.40 cores. By extrapolation it saturates near 5,800 requests a
second, which is below the traffic of 2,000 queries a second with their writes.

| Variant, same traffic | Replayer cores | Longest send delay |
|---|---:|---:|
| `java.net.http`, parallel collector | 1.56 | 8 ms (174 ms in another trial) |
| Blocking HttpCore connections on virtual threads, parallel collector | 1.09 | 186 ms |
| The same with ZGC and 4 carrier threads | 1.03 | 4 ms |

We chose blocking connections: cheaper, and no thread is on every request's path. The client owns the pool because a write
must not go out on a connection that the broker has already closed, which would turn a safe failover into an unknown outcome;
a non-blocking read checks that before each reuse. A timer closes the connection at the deadline, since a socket timeout does
not bound a blocked send to a paused broker.

The long send delays are most likely collector pauses in a replayer that holds the reference on its heap. An open-loop
generator follows a pause with a burst, and in that trial the brokers refused 1,762 queries. Run the replayer with ZGC.

## The reference

With an object, a token array and a vector for each version, a hybrid query over 1M documents took 1,372 ms. Flat arrays,
shared attribute values and one filter pass for both lanes, changed together, took it to 300 ms in 1.2 GB. It is still a scan with no index.
Writes are applied and samples are checked between trials, so neither competes with the measurement.

## Recall samples

Recall at 10 was about 0.975 against a gate of 0.95. With 10 samples a class the gate failed in three trials out of three,
while the pooled figure stayed at 0.97 or more; with 40 it passed twice, with classes as low as 0.963. The default is 100.
