# Snapshot selection

## Problem

A read needs one timestamp T that every partition it touches can serve now, in each lane it uses, and that provably holds
every write acknowledged 2 s before the request. Clocks may be wrong, and a broker may be paused or cut off without knowing it.
The controller must stay off the query path.

The options below were settled by analysis and tests, not by comparing implementations. The only measurements are at the end.

## Staleness proof

Every 200 ms the broker notes its monotonic time and asks for a cut that is proposed after the request. That cut covers every
write acknowledged before the noted time. A read that arrives at A may use any T at or above a cut asked for after A - 1.95 s.

| Option | Verdict |
|---|---|
| Compare T with the wall clock | Wrong after a clock step. |
| Trust the arrival of cuts on the stream | Wrong: a broker that resumes from a pause reads old cuts from its socket buffer. |
| One proof request at a time | A request that is stuck on a paused leader blocks the loop for its whole timeout, which is longer than the bound. |
| Require the newest proof | Correct, but it shrinks the bound from 2 s to about 200 ms, so a short lag would make reads wait. |
| **Overlapping requests on a timer; the oldest valid proof is the floor** | Chosen. |

## Choosing T

The watermark is the minimum, over the needed partitions and lanes, of the best responsive replica. A keyword search does not
look at the vector lane, a tenant looks only at its partitions, and a get only at those of its ids. A vector search needs the
keyword lane too, because that lane stores the text.

The watermark itself is usually on one replica only, the one that applied the last cut first. Using it would leave no choice of
replica for load balancing, and a hedge would have to wait. So T drops to the second replica's timestamp when that is at most
100 ms older. A second replica that is further behind is ignored, which also takes a stopped reader out of rotation within
100 ms under writes, with no failure detector.

T is capped at the broker's own latest cut. Readers can be ahead of the broker's view, and without the cap a read could answer
for a collection at a timestamp after its drop.

## Waiting

With a frozen partition, each read that needs it waits for its timeout, so thousands can wait at once. One condition variable
for all progress would wake each of them on every reader's message. A waiter instead registers its target timestamp with the
one partition and lane that blocks it, and is woken only when that target is reached. It also looks again every 250 ms, because
a placement change wakes nobody. Selection comes before admission control, so waiters hold no permit.

## Cursor expiry

A cursor holds its expiry as a cluster timestamp, so brokers agree without synchronized clocks. The latest cut alone is not a
clock: it stops on a broker that is cut off, and the cursor would never expire there. The broker extrapolates from its last
proof with the monotonic clock.

Pins are not in the broker's view, and looking one up would put the controller on the query path. So a search with an explicit
`snapshot_ts` may ask for a longer `cursor_ttl_ms`, and the GC horizon, which the pin holds, ends the cursor.

## Measured

With fake readers, 400 hybrid reads/s, and one replica in each lane going silent at once on an open connection: 1,200 of 1,200
reads succeeded, and p99 went from 6.8 ms to 27.0 ms. Timestamps did not advance in that run, so only hedging and the silence
timeout could detect the fault.
