# Stopping and starting a node

## Problem

A rolling restart of 32 one-core readers failed 4,399 searches and left 47 writes without a response. A restarted reader could miss its
10 s rejoin, and was slow for a minute. A local cluster held far more memory than it used. The writes and the memory are fixed.
**The rejoin time and the failed searches are not.**

Unless stated, figures are single runs on one 8-core, 32 GiB VM whose speed drifts. "One core" is a reader pinned to its own core, with
TLS, 1M `tenants` documents and 1,000 to 1,500 queries/s, restarted while its peer served. Pairs are the keyword and the vector reader.

## A broker's last writes

A draining broker answered with `Connection: close`, so a busy client opened a new connection for each request. By Helidon's source, closing
the port then drops those that are not yet accepted or read, and the client cannot know whether such a write ran. A longer drain would not
help, because the client never stops connecting.

The broker now adds `Tidemark-Stopping`, and the Java client avoids it for 5 s. A client with no other broker sends `Expect: 100-continue`
in that time, so a write is either answered or known to be unsent. HttpCore takes the end of the stream for "no reply yet" and sends the
body anyway; the test caught that. Four broker restarts at 4,800 changes/s then left no write unanswered.

## Why a cold reader is slow

The compilation log showed that the 2 s warm-up never got the Vector API kernels to C2. With a long C2 queue, HotSpot compiles new methods
without profiling and raises its thresholds, so the kernels reached C2 20 to 30 s after the start. Until then the brokers' copies of calls
ran back to back in boxed vector code: in the first 12 s of service, searches took 5.8 and 7.1 s of the core, and C2, at nice 15, 0.9 and
0.8 s. C2 needs about 20 s in all. Stopping the peer 24 s after the rejoin refused 9,991 queries.

| Option, one core | Rejoin (s) | Observation | Kept |
|---|---|---|---|
| Release 0.2.0, two runs | 11.6, 12.1; 9.2, 13.7 | | |
| AOT cache, trained under load | 12.3, 11.2 | An incubator module disables the archived module graph. The 59 MB cache then has no method profiles, and a smaller one had no linked classes. It saves about 1 s of class loading, as a class-data archive [did](fault-testing.md) | No |
| Compiler at nice 0, two runs | 25.8, 23.9; 22.1, 18.8 | Fast from its first call, because the warm-up waits for C2 | No |
| Kernels compiled synchronously at a tenth of the thresholds, no queue feedback | 19.8, 16.6 | Searches took 1.3 and 1.5 s of the first 12, but C2 over 23 s in all | No |
| At nice 0, `InlineSmallCode=1000` and `FreqInlineSize=150` | 20.1, 18.4 | About a third less C2 time. Peak throughput was not measured | No |
| At nice 0, kernel thresholds at a tenth and other C2 thresholds five times as high | 17.9, 16.8 | The vector reader kept collecting garbage and could not carry the load alone | No |
| At nice 0, `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 24.3, 19.2 | Twice the CPU in vector searches | No |

What was kept:

- **The compiler of a reader on its own cores has the priority of searches.** With the peer paused at the moment of the rejoin, nice 15
  refused 36,296 queries and had not recovered after 40 s. Nice 0 refused 12,424 over 27 s, and nice 5 refused 6,755 over 11 s.
  `--shared-cores` keeps nice 15 for `cluster up`.
- **The cold phase follows latency.** A slow copy delays the next one by three times its excess, and the phase ends after 500 copies near the
  peer's latency. `warming_reader_count` reached 0 between 43 and 61 s after the start. Six restarts that waited for it refused no query.
- **A reader with a serving peer warms up for 0.4 s, not 2 s**, and runs the full warm-up only if few calls come. Over three compiler
  priorities and both lanes, the mean rejoin was 12.3 s without a warm-up and 15.5 s beside one; single pairs differed by -1 to 8 s. That only
  pays for the higher compiler priority: with everything, a reader rejoined after 9.1 and 13.4 s, as before.

In a local cluster with 1M `whole-corpus` documents at 1,500 queries/s, the changes do little. The newer build also has other changes to the lanes.

| Two runs each | Rejoin, keyword; vector (s) | Search CPU in the first 38 s | All CPU in 38 s | Refused |
|---|---|---|---|---:|
| Release 0.2.0 | 5.4, 6.1; 5.2, 5.2 | 15 to 21 s | 55 to 62 s | 0 |
| Now | 4.4, 5.5; 7.6, 6.8 | 12 to 13 s | 50 to 59 s | 0 |

An intermediate build, which still sent hedges to a cold reader, refused 743.

## A cluster that is cold everywhere

After a load of 1M documents, the first 25 to 30 s at 1,500 queries/s are mostly refused, in both builds: 9,000 to 17,000 queries after the
first 10 s. Synchronous compilation of the kernels, with `Tier3DelayOn=100000` and `Tier4LoadFeedback=30`, refused 8,911, and the first flag
alone 15,396. Neither is clearly outside the noise, and a blocked search thread is a risk on a small machine.

New kinds of query seem to have the same effect on warm readers. When `verify` started beside 2,400 queries/s on 32 readers, about 9,700 queries
were refused over 12 s, before any restart. I suspect deoptimized kernels, but did not confirm it.

## Rolling restart of 32 readers

[docs/scaling.md](../docs/scaling.md#rolling-restart) has the method and totals. I expected the compiler to be the whole cause, and was wrong.

1. **The first run failed 29,033 searches.** Three seconds after the first readers stopped, others were given new partitions. A stopped or
   cold reader reports few calls, which changes the weights; and the planner moves a loading replica at once, even from a reader that has
   its files. Busy one-core readers then downloaded partitions, and the moves invalidated the restart schedule. About 1,200 of the failures
   came within 2 s of a broker's stop.
2. **With balancing paused for 3 minutes after a reader's restart, 11,657 failed**, all in 52 s. They began when one keyword reader stopped.
   It took 45 s to rejoin, while its peer, 100 s old and the busiest keyword machine, served both of their partitions. The other 38 restarts
   had no failure outside that window. The peer was not profiled, so whether it was cold or too small is unknown.

Both runs used fixed pauses, like the original. A run that waits for `warming_reader_count` at this size is the next step. After that: load a
restarted reader's partitions above the compiler's priority, since they now load below it.

## Memory

`cluster up`, 1M documents, 75 s after the load, at 1,500 queries/s unless stated. Resident memory adds 2.5 GiB of mapped segments.

| Setting | Anonymous memory (GiB) | GC CPU in 20 s (s) |
|---|---|---|
| Release 0.2.0 | 10.6, 9.9 | 2.0, 2.5 |
| `MaxNewSize=160m`, `GCTimeRatio=6`, `G1PeriodicGCInterval=15000` and native trimming, at 2,000 queries/s | 9.7, against 10.5 | 2.5, against 2.1 |
| `HeapTrimmer` and native trimming, heaps of at least 256 MiB | 5.8 | 3.4 |
| The same from 384 MiB, with 8 MiB regions and `MaxTenuringThreshold=2` in every node | 7.4 | 2.3 |
| That with `MaxHeapFreeRatio=50` | 6.9 | 2.2 |
| **From 384 MiB, those two flags in readers only** | **6.0, 6.0** | 2.0, 2.3 |

A bulk load grows every heap. G1 shrinks one only after marking, and its periodic cycle does not start while young collections happen, so a
thread now asks for a concurrent cycle. The heap limits and the peak during a load are unchanged.

With 8 MiB regions, keyword readers with 448 MiB ran out of memory in both runs of 24 writes of about 15 MiB. With 1 MiB regions they survived,
as did the release, so only heaps of 1 GiB or more get large regions.
