# The log's load in wide clusters

The first two problems come from a simulation of 400 readers. All three fixes are tested in virtual time, and none was measured on a wide cluster.

## Subscribers collected on one member

A subscriber left a failed member for the next one and never returned, so a rolling restart in member order put all 400 on one node.
Each now returns to its first, random member. A hash of the node's name would spread them no better.

Returning as soon as that member replies would stall the subscriber for 300 ms every 2 s while the member replays its log. So a page
has the member's applied index, and the subscriber returns only after a probe shows that it has caught up. A probe never blocks it.

## One stall moved all writes off a shard

A late batch made a broker avoid its shard for 100 times the latency. All brokers see the same stall, so 300 ms cost a shard 30 s of
traffic, and three stalls left one shard with all writes.

| Option | Finding |
|---|---|
| Penalize the second late batch in a row | A shard that needs 900 ms would get a second batch, and one that is late for every other batch would never be avoided. |
| **Add up the late latencies, let the sum decay at 1% of real time, and ignore its first 400 ms** | One stall of 300 ms costs nothing. A shard that stays at 500 ms still delays under 1% of the writes. |

## A member without a controller never compacted

Only the controllers told a member what it may compact, so one that reached none of them grew by a summary for each entry.

| Option | Finding |
|---|---|
| Exit, or stop applying | Bounds the heap, but gives up a replica that works. |
| The shard's leader passes the index on | The leader may be the member that is cut off. |
| **Each batch has the `truncated_index` of its broker's view** | A broker sends no batch without a recent cut. It costs a few bytes an entry, and also bounds the disk. |

A member uses that index only while its log is over 1,024 entries ahead of its last cut, so a late batch from before a rollback of the
controllers cannot compact a member that follows them.
