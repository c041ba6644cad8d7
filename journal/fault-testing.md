# Random faults on real machines

## Problem

The simulations leave out Raft, the disks and the processes, and the tests on one machine can neither cut power nor
partition a network. So an independent check tested the promises on separate machines.

## Method

15 virtual machines with about 2 ms round trips: 3 controller and log nodes, 2 indexers and 3 keyword readers (2 cores
each), 3 vector readers, 2 brokers and MinIO (4 cores each), and one client. A supervisor restarted a node that exited.
`flush_interval=2s`, `snapshot_retention=60s` and `log_retention=3m` kept merges, GC, log truncation and Raft snapshots
running throughout.

```sh
bin/tidemark verify --url ... --url ... --writers 128 --searchers 24 --seconds 1920 --text-file banking77.documents.ndjson.gz
```

A fault started about every 15 s. In run 2, two thirds of them were drawn at random; the rest were scripted, so that the rare
kinds occurred. A power loss drops unsynced writes. An old disk is a copy from 2 s or from several minutes earlier. One
Raft disk was lost at a time. `verify` checks P1 to P7. P8 was judged by matching its gaps and errors with the times of
the faults.

## Runs

| Run | Commit | Traffic | Faults | Acknowledged writes | Checked answers | Result |
|---|---|---|---|---|---|---|
| Trial | `b43a12a` | 110 s | 9 | 65,799 | 7,268 | No violation |
| 1 | `f93786b` with the verifier of `7ae3af2` | 17 min | about 65 | 1,264,547 | 203,405 | **Failed P8: no write for 108 s** (bugs 1 and 2) |
| 2 | `a1fb01e` | 32 min | 127 | 2,713,446 | 444,850 | No violation |
| 3 | `be4f09e` | 9 min | 42 | 704,616 | 116,925 | No violation |

Run 1 was stopped to fix the bugs. Its saved history, without the last 10 s and the short-lived collections, was checked
afterwards and had no violation of P1 to P7. Run 2 kept its load and seed, repeated its schedule and added to it. It aimed
36 faults at a Raft leader, had one lull of 2 minutes, re-created a collection 113 times, and saw 7,378
merges and 70,178 file deletions. Its three unprovoked exits were log nodes with a full disk, which is by design.

Run 3 had all fixes below and the shorter election timeout, with a scripted schedule in which 16 faults hit a leader. No
node exited by itself. No fault of a single log node, reader, indexer or the object store failed a request. The longest
write gap after such a fault was **1.11 s** (power loss of a log node), the next 0.93 s, and there was no read gap. The
power loss of everything stopped both for 15 s.

In runs 2 and 3, other faults overlapped the 65 s pauses.

### Gaps in run 2

A gap is a time of 0.5 s or more in which no client had a success. The load was about 1,400 writes/s and 230 reads/s, far
below saturation; [failover-gaps.md](failover-gaps.md) has the gaps under high load.

| Fault | Count | Longest write gap | Longest read gap | Failed requests |
|---|---|---|---|---|
| Log node: kill | 5 | 0.92 s | none | 0 |
| Log node: power loss | 6 | 0.81 s | none | 0 |
| Log node: pause of 6 s or 65 s | 11 | **1.20 s** | none | 0 |
| Log node: empty or old disk | 11 | 0.94 s | none | 0 |
| Log node: corrupt or truncated file | 9 | **1.20 s** | none | 0 |
| Log node: full disk | 3 | 0.73 s | none | 0 |
| Log node: full or one-way partition, or one link cut | 8 | 0.88 s | none | 0 |
| Log node: clock step of a day | 4 | none | none | 0 |
| Reader: all of these kinds | 42 | none | none | 0, but see below |
| Indexer: the same, and replaced while paused | 13 | none | none | 0 |
| Object store: power loss, or cut off for 20 s | 2 | none | none | 0 |
| Broker: kill, pause, power loss, partition, clock step | 6 | none | none | those sent to it |
| A log node, two readers and a broker cut off together | 5 | 0.88 s | none | 920 |
| Power loss of all three log nodes, for 3 s | 1 | 12.3 s | 2.4 s | 408 |
| Power loss of everything, for about 5 s | 1 | 15.8 s | 15.9 s | all |

Two faults missed the goal of 1 s for writes; P8's 2 s held. 34 errors fell into the time slots of two reader faults. Both
slots directly followed a broker fault, and the errors are those of that broker (no recent cut, reset connections), except
one reader timeout that cannot be attributed. A restarted log node or broker started its roles after 2.5 to 6.7 s.

## Bugs

1. **A member that applied nothing became the leader** (run 1). Ratis writes an MD5 file beside a snapshot that it
   installs, and on a restart prefers a snapshot with such a file to any later one. Ours have a CRC instead. A member that
   had installed snapshot 20,488, compacted at 24,585 and restarted therefore had a gap before its log. It still voted,
   won an election a minute later and never became ready. Nothing committed for 43 s, until the next fault paused it; the
   pause then kept a restarted log node from rejoining for another 65 s. The first guess, a lost `matchIndex` update, was
   wrong: the leader had committed its first entry. Now the MD5 files are deleted before a snapshot is loaded, and a gap
   between snapshot and log counts as corruption. Tests: `RecoveryTest.restartPrefersALaterOwnSnapshotToAnInstalledOne`
   and `memberWhoseSnapshotIsMissingCopiesTheLeader`.
2. **An installed snapshot was not fsynced** (run 1). Three power losses left it empty, and each cost the member its
   whole directory. It is now fsynced before the reply. No unit test can drop the page cache; in run 2 it did not recur.
3. **One power loss could erase the cluster** (review). Log segments are preallocated, so a partly written last entry
   fails its checksum, and the member moved its whole directory aside. All members write the same entry at the same time.
   These machines did not produce a torn entry; `tornLastEntryOnEveryMemberLosesNoEarlierEntry` does, and before the fix
   the group came back empty. The open segment is now truncated after its last valid entry.
4. **Some corrupt files kept a member from ever starting** (fuzzing each file of a Raft directory): `raft-meta`,
   `raft-meta.conf` and a snapshot's version field. Test: `memberWithAnyUnreadableFileCopiesTheLeader`.
5. **Partial results for a dropped collection** (review; not seen in a run). Merges discard its rows at every snapshot, but
   a broker that had not yet seen the drop could still query them. Readers now refuse, and the broker resolves the name
   again. Tests: `refusesADroppedCollectionEvenAtASnapshotBeforeTheDrop` and
   `searchesTheNewCollectionWhenAReaderKnowsOfADropFirst`.
6. **The change feed of a re-created collection** (review; not seen in a run) could return the old collection's changes,
   or a `through_ts` past the new one's first writes. It now costs one fresh cut a request. Test:
   `neverReturnsTheChangesOfADroppedCollectionFromALaggingView`.

The verifier had holes too. It abandoned a cursor at its first error, so none was followed through a fault, and it checked
neither `cursor_ttl_ms` nor `document_count`. Its clients rotated over the brokers, so a 3.6 s gap in the trial was only
all of them waiting for a cut-off broker. It also reported the end of its own traffic as a gap, which is left out above.

## The second check: TLS, batches and the new log

The log, the Raft transport, placement, the index formats and the client had all changed, so another independent check
repeated the test. Runs 1 to 3 above were on release 0.1.0.

13 slow virtual machines with 24 cores: 3 controller and log nodes and 2 brokers (2 cores each), 6 readers on four 2-core
machines, 2 indexers and MinIO (1 core each), and a 3-core client. All nodes had credentials. The settings and the `verify` command
were those above: about 1,250 writes/s and 230 reads/s, with one `/v1/batch` request for every 6 to 8 writes.

| Promise | Checked by |
|---|---|
| P1 to P7; patches, versions, scans, the change feed; a new collection is usable on every broker | `verify` |
| P8, and no failed request during a drain, a change of the replica count or a new log shard | Matching each error and gap with the faults; polling `/v1/status` and `/readyz`; the log nodes' output |
| A pin keeps its snapshot past the retention | 12 exact searches, repeated for 150 s on each pin while a collection of 16,407 documents changed |
| P3's refusal arrives within `timeout_ms` | A search with a future `min_ts` and `timeout_ms` 300, every second |

| Run | Commit | Traffic | Faults | Acknowledged writes | Checked answers | Result |
|---|---|---|---|---|---|---|
| 4 | `8a5f78d` | 10 min | 21 | 712,245 | 131,796 | No violation of P1 to P7. **Slow rejoins.** |
| 5 | `8a5f78d`, 16 readers, 32 writers | 260 s | 9 kills and pauses of log nodes | 98,719 | 22,123 | No violation and no failed request |
| 6 | `aea26eb` | 14 min | 41 | 1,016,761 | 190,133 | No violation of P1 to P7. **14 wrong refusals (bug 7), and slow rejoins.** |

Run 5 had more than 16 subscribers, which makes followers serve the log. Run 6 repeated run 4's seeded schedule of kills,
SIGTERMs, pauses and empty, old, corrupt or truncated disks, and added 9 power losses and 8 partitions. A restore of an old disk
that had no earlier copy left it empty. No node exited by itself.

At the end of run 6, `verify` exhausted its 10 GiB heap and gave no verdict. Its history file lacked only a last buffer, so a separate program
loaded that and called the same `HistoryChecker`, with compressed pointers, which ZGC lacks.

| Fault in run 6 | Count | Longest write gap | Failed requests | Rejoin |
|---|---|---|---|---|
| Log node | 19 | **1.02 s** (power loss) | 0 | 4.0 to 7.7 s |
| Reader | 11 | none | 0 | 4.9 to **11.7 s** alone on its machine, 9.5 to **27.3 s** beside another reader |
| Indexer | 3 | none | 0 | 5.7 to 8.6 s |
| Object store | 2 | none | 0 | |
| Broker | 4 | none | those sent to it | 5.3 to 9.0 s |
| A log node, a reader and a broker cut off together | 1 | 0.75 s | 265 | |
| Power loss of everything, for about 7 s | 1 | 18.9 s | all | Reads resumed after 28 s |

Only the last had a read gap. All 1,704 answers at a pin were unchanged. None of the 814 `min_ts` refusals was an answer; the client
saw three take over 500 ms, at most 899 ms, each just after a broker's restart.

7. **A cut-off broker refused valid writes with `invalid_request`** (run 6). A collection was dropped and re-created with client
   vectors through the other broker. The cut-off one checked vectors against the old settings, and clients do not retry that
   code. A refused vector is now confirmed at a fresh cut, so that broker answers `unavailable`. On the same machines a scripted
   reproduction went from 400 to 503, and to 200 once the partition ended; the whole run was not repeated. Test:
   `checksVectorsAgainstTheRecreatedCollectionBeforeRefusingThem`. A search is still checked against the collection at its
   snapshot, which may be 2 s old.

### Readers miss P8's 10 s on small machines

This is not fixed. In run 4 readers took 10 to 15 s, and one broker 10.5 s. A reader alone on its machine was then restarted under
the same load, one or two times for each option:

| JVM | Until it serves all partitions | CPU | Of which JIT compilers | Segment installation | Main thread |
|---|---|---|---|---|---|
| As shipped | 8.1, 8.7 s | 13.8, 15.0 s | 4.8, 5.2 s | 1.7, 2.3 s | 2.0, 1.9 s |
| With a class-data archive | 7.1, 8.3 s | 12.3, 14.4 s | 3.6, 4.0 s | 2.2, 2.5 s | 1.4, 1.4 s |
| C1 only | 7.4 s | 10.6 s | 1.8 s | 1.9 s | 1.7 s |

Both cores are busy with a cold JVM, and no option gains much more than a second. Beside a loaded reader the restarted one also
yields the CPU, by design. After a power loss it finds 50 or more short cache files, and starts a manifest's installation again for
each; comparing all sizes first would avoid that, but was not measured.

## The third check: a large collection, overload and patch races

The cut and log path, broker shutdown, patches, reader rejoin, vector codes and write shedding had changed. Both runs used
`5a4e12e`; later commits, including the pause of rebalancing during a restart, were not checked.

14 virtual machines (AMD EPYC): 3 controller and log nodes, 2 indexers, 3 keyword and 2 vector readers, 2 brokers and MinIO, each
alone on 2 cores, and a 6-core client. TLS, the settings and the checks of each promise were those of the second check.
`bench scale` added 50 queries/s and about 100 changes/s. The faults were scripted, and each schedule ran once.

| Run | Writers, searchers | Background documents | Traffic | Faults | Acknowledged writes | Checked answers | Result |
|---|---|---|---|---|---|---|---|
| 7 | 128, 24 | 20,000 | 530 s | 29 | 632,322 | 122,280 | No violation of P1 to P7. **4 of 9 reader restarts missed P8's 10 s.** |
| 8 | 32, 8 | 2.6M, loaded during the run | 540 s | 13, and an overload | 196,574 | 44,244 | No violation of P1 to P7 |

| Fault | Count in runs 7, 8 | Longest write gap | Failed requests | Rejoin in run 7 | Rejoin in run 8 |
|---|---|---|---|---|---|
| Log node (9 were power losses) | 10, 4 | 0.98 s | 0, but see below | 4.1 to 8.0 s | 6.4 to 16.9 s |
| Reader | 11, 5 | none | 0 | 5.4, 5.4, 9.6, 9.6, 9.9, **12.6, 14.0, 14.0, 19.0 s** | 11.2 to 30.0 s |
| Indexer or object store | 3, 1 | none | 0 | not timed | not timed |
| Broker: SIGTERM | 2, 2 | none | only `connection_failed`; none unanswered | 7.7, 8.0 s | 5.7, 5.9 s |
| Broker: kill, or cut off with a log node and a reader | 2, 0 | none | those sent to it | 8.8 s | |
| Power loss of all log nodes, for 5 s | 1, 0 | 14.3 s | all writes and fresh reads | 8.6 to 10.0 s | |
| Power loss of everything, for 7 to 13 s | 0, 1 | 24.8 s | all; the read gap was 37.6 s | | Readers: 26 to 46 s |

Six reads of run 8 timed out as the bulk load ended, 8 s after a log node's power loss; the cause is unknown. Another of those
power losses fell into the overload, whose refusals cannot be told from its own. No node exited by itself or logged an error.

| Further check | Result |
|---|---|
| Up to four pages from alternating brokers in the large collection: one snapshot, order, no repeated hit or missing rank, live versions, and recomputed vector scores | All 1,369 searches (5,458 pages) passed. The 399 exact or keyword ones equalled one long page. 16 more were abandoned while everything was down. |
| Exact searches and keyword counts, repeated at a pin for 150 s | All 3,181 answers were unchanged. |
| Two concurrent patches through different brokers, which exceed the value limit only together | All 104 acknowledged patches had applied, and none of the 6 refused requests had committed. 93 got `commit_unknown`, and 9 no response. |
| 4,000 queries/s for 35 s | 4,184 of `verify`'s writes were shed, and none of them committed. |
| Three power losses during the bulk load | `document_count` was exactly 2,600,000. |
| A future `min_ts` with `timeout_ms` 300 | 769 refusals and no answer. The client saw five take over 500 ms, at most 1,174 ms with connecting, each just after a broker's restart. |

Each vector reader had all 8 partitions, so the large collection met the condition for split vector calls; no metric confirms the
split. That collection had no brute-force reference, so its keyword scores were only compared with each other.

A reader counts as rejoined when it serves all of its partitions at most 2 s behind. The slow rejoins of run 7 followed an empty
disk, a power loss, an old disk and a kill, in the table's order. In the three that were examined, the reader registered after about
4 s and served nothing for the first 8 to 10 s. Two were also assigned a sixth partition meanwhile, which cost about 2 s. The slowest served
everything after 12.8 s, and then lost the log node from which it was catching up.

## Review of the changed fault tests for 0.4.0

A model that had written none of the changes compared each changed or deleted fault test since `a263f61` with its predecessor, and
reviewed five earlier commits that had loosened a check.

| Change | Result |
|---|---|
| `08cc4d4`: write latency bound | The original bounds hold at the original 20 ms batch interval. The current interval has a literal bound. |
| `a1341f0`: four repairs at a time | Every planning round is now asserted exactly. |
| `fb421a0`: shorter retention | Restored, as are the scenarios' corpora, tenants, flush interval, cursor comparison and warm-up. |
| `57e4172`: retried recall probes | Only `overload` retries them, because it refuses most requests by design. |
| `2295f5e`: up to 15 rounds until a merge | One round again. It passed on 8 cores, and **fails on 2** (below). |
| `RecoveryTest` counts votes | It caught three planted bugs: a guard that waits for no member, one that allows every vote, and no guard. The second failed only at the final comparison of entries. |
| `ErasureTest` with LZ4 | Weaker: the uncompressed vector alone satisfied the search of `.text`. The token must now be found in each compressed file. A planted merge that copies the blocks of deleted rows fails it. |
| `UpgradeTest` expects a replay of the delta | It still compares every answer. `ReaderRecoveryTest` covers the reuse of current runs. |
| `CallQueueTest`, deleted | Two cases had no successor, and are ported: cancelled calls, and a fetch behind busy threads, which may now wait one quantum. |
| `ReaderFaultTest`: statistics after a failover | A probe's estimate satisfied it. It now requires the whole collection's count, without a floor. |

Two deleted tests had required behavior that the new mechanisms lacked. Their loads were ported to the new simulations:

| Case that required no refusal | Refusals when ported | Now |
|---|---|---|
| No commit for 1.5 s at 10,000 writes/s | Some, at 1,024 waiting writes | 0 |
| A 400 ms pause at 3,000 reads/s, with a capacity of 4,000 | 569 | 0 |
| The loss of the other broker | 615 | 0 |
| Half the capacity for 1 s | 992 | **992** |
| A burst of 2,000 reads | 1,112 | **1,112**; 0 for 1,000 reads |

Recent reads started before deferred ones, so a deferred read expired while the backlog was draining, which began the shedding. The
oldest now starts first once the backlog is a sixteenth below its peak. Strict FIFO order refused nothing in all four read cases, but
served only 92% of the capacity at 120% load, and made 1,245 answers of a surge late, where the test allows 1,000. This change was only
simulated. Write overload is also checked less strictly: a reader lag under 1 s replaces a commit latency under 100 ms.

On 2 cores of a busy machine, `ClusterTest` had no merge in three of three runs. Indexer tasks run at nice 10 among eleven JVMs: in one run
their two threads got 1.3 s of CPU and waited 60 s in the run queue. The background budget's minimum share only limits its own pauses. With
`Coordinator`'s task threads at nice 0, three of three runs passed. That variant's effect on query latency was not measured.

## Not covered

- A file that is damaged while its process runs. A Raft leader that cannot read an old log segment cannot catch a follower up
  until it restarts or loses the leadership.
- `raft-meta.conf` has no checksum, so damage that still parses goes unnoticed.
- Large indexes: only run 8 had more than a few tens of thousands of documents, and its partitions had 325,000 each.
- A lost object store. Runs 4 to 8 had no full disk and no clock step.
