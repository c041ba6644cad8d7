# Requests that failed in a fault or a restart (not reproduced: K44, K45, K54, K64, K68)

- **Found by** the developers' runs of earlier builds, mostly on several machines and at 70% of the goodput.
- **Symptom.** A single fault, a rolling restart, a drain or new kinds of query sometimes caused `overloaded`, `unavailable` or `deadline_exceeded`.
- **Related fixes.** [The read queue](k47-read-queue-sheds-below-capacity.md), [the warm-up](r2-new-cluster.md), [the priority of searches](searches-yield-to-compilers.md)
  and [a restarted broker's load](k62-warm-up-floods-a-busy-cluster.md). None is shown to be the cause of these records.
- **Test.** The first four tests of `AvailabilityTest` accept no failed request, and are no longer marked as expected failures.

## What was run

Ten nodes and the client shared 4 cores. The load was open-loop, with the default timeouts and no retries, and a `min_ts` search followed each write.
Clients left a broker before its fault. **No request failed in any of these steps.**

| Build | Load | Steps | Slowest search |
|---|---|---|---:|
| Before the last three fixes | 100 requests/s, 22,000 documents | New kinds of query. Pauses of 5 s: a reader of each lane, a broker. Kills: all four readers, 17 s apart, and the indexer. A broker's restart. | 879 ms |
| After them | 300 requests/s, 102,000 documents; 55% of the cores without a fault | New kinds of query. Restarts of three readers with `wait-healthy`. Kills: a reader, the indexer. A broker's restart. A reader's pause of 15 s. A new reader and a drain at once. | 193 ms |
| After them | 600 requests/s, 22,000 documents; 62% of the cores | Pauses of 65 s: the indexer, a broker. Kills: a reader of each lane. | 468 ms |

Not run: 70% of a measured goodput, 32 readers, and TLS.

## Two records that break no promise

- **A partition whose replicas are all frozen is refused for 10 s (K41).** No node has its data, so a refusal is what P2 and P4 require; P8 covers one replica.
  The 10 s are `replica_timeout`, after which other readers load it. A shorter one would copy partitions at every restart.
- **Two searches got `min_ts_not_reached` after all faults of a history had ended.** They came 0.5 and 1.3 s after the last fault ended, and needed a write of about 2 MB
  to their own collection that was still being indexed, as both errors said. P3 allows that refusal, and P11 protects only other collections.
