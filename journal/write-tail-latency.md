# Write latency on a saturated machine

## Problem

Near the goodput of one 8-core machine, write p99 was often the first gate to fail. A write waits up to 50 ms for its batch, which
leaves 100 ms for two Raft commits, the broker and the client.

## Method

1M documents on one 8-core virtual machine that also ran the replayer: Linux 7.3, ext4 without a journal. A temporary patch logged
each batch's time from sending to its cut, called "commit" here, and each follower's time for an append. Those were lined up with the
collector's log and with the disk's counters, sampled every 100 ms. Ranges are over the windows of one run. The machine's speed changed
by about 1.7 times during the work.

The bound is an acknowledgment on the idle cluster: 9 ms on that machine when it was fast.

## Causes, and what each change gained

| Cause | Change | Effect by itself |
|---|---|---|
| The log nodes' threads waited for a core about as long as they ran | A 0.3 ms scheduler slice, with which a waking thread preempts a search (Linux 6.12) | Commit p90 46, 47, 50, 37 ms without it and 34, 31, 37, 34 with it, in alternating 20 s windows at 2,300 queries/s. That test also covered the brokers' event loops, which the product leaves alone |
| Ratis preallocates 4 MB within one entry's fsync, on all members at once: 30 to 60 ms, every 4 to 8 s | 256 KB | Not separated from the next row. Together: follower appends over 25 ms fell from 75 to 3 in 270 s |
| The unsynced tails of cached segments added up, and were written 130 to 300 MB at a time. All groups then stalled for 50 to 140 ms | The local object store syncs each cached copy of 256 KiB or more | Dirty memory at the sampled moments 100 to 260 MB instead of 330 to 850. The bursts came in only some runs, and I did not find their trigger |
| A cut gathered reports for a fixed 6 ms: too long for most rounds, and a later batch needed a cut of its own | It waits for as many entries as the previous round had, for at most 10 ms | With the slices, shard reply to cut p50 from 12.4 to 12.7 ms to 8.2 to 9.0 |
| Faster acknowledgments emptied the queue between the client's bursts, so a burst's first record looked like a sequential client and got its own entry | After a batch of 16 records, the next record waits for the timer | 1,238 to 1,313 batches in 30 s became 1,200. Reply to cut p50 4.7 to 5.7 ms, at 1,800 queries/s instead of 2,000 |
| Each controller member handed every entry to another thread, and each subscriber woke its event loop again after every cut | Both hand-offs removed | The `controller` threads took 1.5 CPU-s in 90 s instead of 2.9, but part of that work only moved. No change in the total could be seen |

## Result

The previous release, and the same with only these changes and those of [write-throughput.md](write-throughput.md). 90 s at 1,800
queries/s after 60 s of warm-up, in the order of the runs. From the third run on, the machine was slow and both builds were overloaded.

| Build | Commit p50 (ms) | Commit p99 (ms) | Write p50; p99 (ms) | Queries | Log and controller cores | Idle acknowledgment p50 (ms) |
|---|---|---|---|---|---|---|
| New | 11 to 13 | 26 to 34 | 47; 140 | p99 160 ms | 0.47 | 9.0 |
| Old | 20 to 21 | 51 to 59 | 57; 107 | p99 126 ms | 0.57 | 8.7 |
| New | 24 to 27 | 43 to 64 | 66% refused | 40% refused | 0.83 | 16.0 |
| Old | 28 to 31 | 66 to 78 | 44% refused | 25% refused | 0.83 | 14.3 |
| New | 18 to 24 | 40 to 79 | 65; 143 | 10% refused | 0.73 | 12.8 |
| Old | 30 | 66 to 69 | 67% refused | 34% refused | 0.79 | 15.3 |

A commit is faster, but **these runs show no gain in the client's write p99 or in goodput**, and none at light load. In the first
run the replayer itself sent up to 350 ms late, while no commit took over 88 ms. It stalled like that with both builds. The fifth
run also failed `vector_recall`, with one sample a class.

On a build with these changes, `bench faults` killed and paused the controller's leader and a shard's leader, and emptied the disk of the
controller's leader, once each at 400 queries/s. No request failed, no promise was violated, and the longest write gap was 686 ms.

## What failed, and what is left

- Prefetching 16 controller messages also saved the wake-up, but `ControllerClusterTest` showed that a blocked subscriber then buffered
  too much. The bound is now in bytes.
- Young collections pause a log node for 30 to 90 ms, one to several times in 30 s. Neither `-XX:MaxTenuringThreshold=1` nor 8 MB regions with a heap
  that never shrinks removed that.
- With a journal, each preallocation makes the file system commit it, so smaller steps cost more there. That was not measured.
- The log nodes' profile is still flat: gRPC 31%, the log writers 16%, the apply threads 10%. Only fewer entries or C2 would cut it much;
  [write-path-cost.md](write-path-cost.md) has their prices.
- The controller's leader still sends each cut to every node.
