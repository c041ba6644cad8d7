# Log fan-out to hundreds of subscribers

## Problem

At the target, 400 readers each want 2 of 200 partitions. A member parsed each entry into objects and serialized a filtered copy
once for each subscriber, on a virtual thread for each stream, and sent a message for each entry. All subscribers used the leader.
With 40 brokers that is 1,000 entries a second, so 400,000 messages and 20 million parsed operations a second.

The floor is one copy of each operation for each of its 4 readers, about 90 MB/s, and one message for each subscriber, shard and
cut: 32,000 a second with 4 shards and 20 cuts.

## Design

| Question | Choice | Alternative |
|---|---|---|
| Slicing | One scan of the wire format records each operation's partition and byte range. A slice copies ranges, so fields that the log does not know pass through. | Sorting operations by partition. Not built: testing a bit for each operation and subscriber is 20 million tests a second. |
| Cache | Loaded on the first read, so a follower without subscribers keeps nothing. 4 MiB for each subscriber, up to a sixteenth of the heap. | A fixed 16 MiB, filled on apply: under a second of a bulk load, after which each slow reader reads the disk by itself. |
| When to send | With more than 16 assignments, after each cut. With fewer, also one page ahead of the cut, which keeps the latency of a lone write. An entry is sent after 200 ms at most, because the member may be cut off from the sequencer. | For each entry. |
| Which member | With more than 16 assignments, a subscriber stays at its random first member, and the leader announces each commit index at once. | Counting streams on each member. Not built: a full leader would send subscribers to a follower that sends them back. |
| Threads | One for each shard serves the current streams. Streams that are behind [share another](log-catch-up.md). | A thread for each stream. |

My first version sent a follower's subscribers to the leader whenever it was one 100 ms check behind the cuts. Nothing sends them
back, so garbage collections alone would have undone the spread. I saw that on reading the code; the lag must now last for 1 s.

## Measurement

Three log and controller nodes with 4 shards. One more process had 8 writers and 400 subscriptions, and wrote 20,000 one-document
requests a second with 400 bytes of text. The threshold of 16 was patched out, because these subscriptions have no assignments.
One 40 s run each, 8 s of it measured, on a shared 32-core machine at a load average of 41. Every subscriber got every operation.

| Cores of the three nodes | Before | After |
|---|---|---|
| Slicing and sending threads | 0.92 | 0.13 |
| Netty event loops | 0.52 | 0.28 |
| All, without the JIT compiler | 2.28 | 1.05 |

The last two rows include the changes in [write-path-cost.md](write-path-cost.md). One process shares one connection to each node,
so this understates the network cost of 400 machines.

## Gaps

Subscribers that left a failed member do not return to it until their subscription restarts. Messages grow with readers times
shards, so add shards only when their bytes require it.
