# Catch-up of hundreds of log subscribers

## Problem

At 50,000 changes/s to 400 readers, cold log nodes [failed writes for 40 s](idle-and-fixed-cost.md#at-the-target). Each lagging stream had its own thread. A reader needs 1% of an entry, but a cache miss
loads all of it, so 400 streams outside the cache must load 10 GB/s only to keep pace. They took the CPU time of appends, timed out after 300 ms, and repeated their work on another member.
The bound is one load of each entry on each member: 75 MB/s.

## Options

| Option | Finding |
|---|---|
| A larger cache | Not built. It only moves the lag at which the collapse starts. |
| One thread, with equal turns | Not built. It bounds the CPU time, but scattered streams never meet, and each gets less than the log's rate. |
| One thread, with only the lowest stream | Not built. The other streams would time out. |
| **One thread a shard. In a round, the lowest stream loads 4 MiB, and the others share 4 MiB** | Streams merge from below, and cached entries count against no limit. In `CatchUpSchedulerTest`, 133 scattered streams load an entry less than 3 times on average. |

A slice also had an empty message for each rejected record, 20 million a second in all. It now has only the selected records and their positions. Stored entries are unchanged.

## Measurement

`LogCostBenchmark DIRECTORY 50000 40 400 200 -Xmx1600m -XX:ActiveProcessorCount=8`, with a profiler, on 20 shared cores of a busy machine. There was one run of each build, so the other load differed.

| | Before | After |
|---|---|---|
| Failed writes in the first four windows of 10 s | 64,865; 158,601; 383,325; 130,133 | 0, also in the next four |
| Cores of the three nodes in those windows | 6.7; 8.5; 10.3; 9.8 | 7.1; 5.7; 3.2; 3.1 |
| Cores in the seventh and eighth | 3.2; 3.5 | 2.9; 2.9 |
| Acknowledgment p99 in those two (ms) | 104; 103 | 81; 93 |

The two changes were timed only together. Catch-up had 19% of the samples of the first 30 s, and now has under 2%. Slicing had 7.1% of a later window, and now has 4.6%.

**The first 20 s still miss the latency gate**, with a p99 of 1,350 and 465 ms. The JIT compilers take half of the samples of the first 30 s. Later, sockets and HTTP/2 take 36%.

## Where an idle cluster's time goes

One empty default cluster, from 60 to 90 s after its start, took 0.56 cores with 1,650 wake-ups a second. The JIT compilers had 0.19 cores, the network threads 0.13, and the writes of `last-cut` 0.02.
Outside the compilers, the log nodes had 0.22 of 0.37 cores. No single polling loop had more than 0.02.
