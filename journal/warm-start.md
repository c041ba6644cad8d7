# Stopping and starting a node

The sections through "Memory" describe release 0.3.0. [The compilers' work](#the-compilers-work) and those after it describe today's design, which has no
compiler priorities and no second warm-up of a reader. [A later fix](bugs/r2-new-cluster.md) replaced the reader's 0.4 s by a fixed amount of work.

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

[scaling-of-0.3.0.md](scaling-of-0.3.0.md#rolling-restart) has the method and totals. I expected the compiler to be the whole cause, and was wrong.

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

## The compilers' work

The goal: from the moment that a restarted cluster is ready, it refuses nothing at half of its goodput, and it is ready within 15 s. **Neither is met.** Refusals
fell from most requests to under 2%, and readiness now takes about 50 s, not 14.

All figures below are from `bench restart cold` with 1M documents on one 8-core VM that also ran the client. The VM's speed drifts: the same options were ready
after 31 and 41 s. Rows are single runs unless stated. The lanes and admission were rewritten meanwhile, so compare only within a table.

At 1,160 queries/s, half of 2,321, the old design was ready after 13.9 s and then failed 37,677 of 47,005 queries in 40 s. The compilation log and the threads' CPU showed why:

- **The kernels reached C2 after 27 to 50 s,** although none took over 0.5 s to compile. HotSpot orders its queue by call rate, and boxed vector code has a low one.
  A quarter of the readers' C2 time went to the Vector API's Java fallback.
- **The compilers took 3 to 4.5 of the 8 cores** at normal priority, about 1.1 for each pair of brokers or readers. The requests themselves need over 3 cores when warm.
- **The low compiler priority starved them all,** since every node was cold.

So the roofline is C2's work. I estimate 200 core-seconds from these samples, which is 25 s of the whole machine, after about 10 s of start-up. 15 s needs stored machine code, which JDK 25 lacks.

### The AOT cache

An incubator module disables linked classes and profiles. Moving the Vector API's classes to the boot class path, with `--add-exports` and `-XX:+EnableVectorSupport`, lifts that, so I
could try every role. One JVM ran all roles on 150,000 documents and 20,000 queries, and wrote a 120 MB cache in 64 s and 290 core-seconds.

| 1,150 queries/s, no warm-up | Ready (s) | Failed queries in seconds 25 to 30, of 5,800 |
|---|---:|---:|
| Kernels first | 13.0 | 3,711 |
| The cache | 10.7 | 2,368 |
| Both | 12.8 | 3,034 |

Profiles start the compilations sooner, but do not make them cheaper. That does not pay for a training run on each installation, so it is not in the product.

### Compiler options

| 1,150 queries/s for 25 s, synthetic warm-ups only; kernels first in all rows | Failed queries, of about 29,000 | Kept |
|---|---:|---|
| Nothing else | 15,151 | |
| C2 at nice 19 once ready | 9,588 | No |
| Less inlining (`InlineSmallCode=500`, `FreqInlineSize=100`, `MaxInlineLevel=6`) | 6,961 | The first two |
| Less inlining and nice 19 | 7,313 | No |
| Those, and `Tier3DelayOn=0` | 8,776 | No |
| Less inlining, and C2 thresholds up to 20 times as high | 17,844 | No |

I expected higher thresholds to help, because they compile less. But profiled code is so slow that the opposite holds: after a warm-up of 6,000 searches, thresholds of about 40% failed 0 queries
against 2,892. A repeat with a merge backlog failed 3,046, so **that gain is not established.** With a warm-up, C2 at nice 5 or 10 was worse in all three runs.

- **Less inlining** halves C2's time in `bench partition`: 22 to 23 s against 37 to 44, three runs each. Its lane costs stayed within the noise (vector 0.47 to 0.50 core-ms against 0.39 to 0.56).
  In two pairs of cluster runs, though, the request threads used about a tenth more CPU, while the goodput search found 1,618 both ways. So only shared machines and nodes below 8 cores get it.
- **Kernels first** means blocking compilation at a tenth of the thresholds. The rewritten kernels take 3 to 170 ms each, and most are compiled within 3 s of the first search. With the old lanes, the warm-up's
  first 250 searches took 2 to 3 s with it and 5 s without. With the new lanes one pair showed no difference (403 and 419 failed queries).
- **All of these together,** with the final warm-up: 0, 881 and 532 failed queries, against 1,296 in one run with the JVM's defaults.

### Warming up on real data

Storing a sample of real batches would put tenants' queries on disk, outside erasure. A broker instead derives searches and filters from documents that it scans, which needs no
stored state and warms the readers through the real RPC path.

| 1,150 queries/s for 20 s, less inlining | Ready (s) | Failed queries |
|---|---:|---:|
| No such warm-up | 12.8 | 6,961 |
| 3,000 searches a broker, called in the process | 24.5 | 4,475 |
| 3,000 through HTTP, with writes of empty records | 24.1 | 4,760 |
| 6,000 | 26.9 | 2,892 |
| 12,000 | 29.1 | 0 |

The count matters. The HTTP path and the writes show no gain in this table; they stay because a broker otherwise first loads its TLS and write classes under traffic, which I did not measure by itself.

| Final build, 16,000 searches, 870 queries/s for 30 s, seed 9173 | Ready (s) | Failed queries, of 27,600 | Failed writes, of 48,834 |
|---|---:|---:|---:|
| Restart 1 | 48.3 | 0 | 0 |
| Restart 2 | 52.4 | 388 | 905 |
| Restart 3 | 47.4 | 499 | 1,295 |
| At once after a load | | 11,990 | 18,027 |

**What remains is probably the readers' write path.** The warm-up changes no document. Their compilers are nearly idle at its end, and take 1.25 cores again once real writes arrive. The failures
come then or at the first seal, in both replicas at once, without a pause above 100 ms. The next step is real writes to a hidden collection.

**A warm-up during the first load** cut the failures after it from 11,473 to 3,105 of 24,000, but added 160 CPU-seconds to an import of 345. Import cost won: it now starts only after 30 s of an idle index.

### What stays of the old mechanisms

The first search of a new cluster on two cores took 0.2 to 0.5 s after 0.4 s of the reader's synthetic warm-up, 0.3 to 0.6 s after 2 s of it, and 2.4 to 3.2 s without (three runs each).
The cluster was ready after 31 to 44 s, against 47 to 57 s with 2 s. So 0.4 s stays, to load classes, and `RejoinPolicy` is gone. The broker's class preloading was compared only without
the reader's, where it made no visible difference.

With the whole cluster on two cores and 5,000 documents, a reader rejoined after 8.4, 5.5 and 5.9 s (keyword) and 4.1 s three times (vector).

## Rolling restarts with `wait-healthy`

One 8-core VM with TLS and 500,000 documents: four readers on one core each, and the other six nodes and the client on the other four cores. A reader's peer takes its whole load.

| Build | Queries/s | Restarts | Failed searches | Query p99 of the phases (ms) |
|---|---:|---:|---|---|
| No pre-touched heap | 450 | 10 | 78, as the second broker stopped 3 s after the first was ready | 61 to 359; three above 150 |
| `AlwaysPreTouch`, C2 at nice 5 | 450 | 8 | 0 | 26 to 66 |
| `AlwaysPreTouch`, 30 s after a broker | 800 | 10 | 2,454, at two log nodes; I suspect [heap expansions](jvm-options.md) | The others 55 to 195 |
| **Final** | 800 | 10 | 633, as the second keyword reader restarted | The others 58 to 158 |

On eight one-core reader machines at 450 queries/s, before the pre-touched heap, restarts of a log leader and of a reader of each lane failed nothing (p99 80, 119 and 88 ms). A broker's restart
failed 688 of 40,877 searches, for an unknown reason. A broker that joins a busy cluster gets only about 450 warm-up searches, so it is still mostly cold.

**`SlowStart` stays.** Without it, a reader's restart took about 15 s, not 50, and one restart in each lane failed nothing (p99 144 and 210 ms). But restarting all four readers failed 11,329 searches,
against 0 and 633 in the last two rows, mostly when a cold reader had to carry its peer's load.
