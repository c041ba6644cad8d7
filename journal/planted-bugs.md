# Showing that the checks can fail

A verifier that reports no violation proves nothing until it has been seen to report one. Its unit tests feed it forged
histories, which shows that the checker works but not that the traffic reaches the states where a bug shows.

## Options

| Option | Verdict |
|---|---|
| Switches in the product that turn bugs on | Rejected: a release would carry code that loses data. |
| A proxy that alters responses | Rejected: it tests only the checker again. |
| Patches, built in a temporary copy | Chosen. They can go stale, and then `benchmarks/planted-bugs/run` stops at `git apply`. |

Every build gets the same run: two partitions, `flush_interval=2s`, 90 s of `tidemark verify` with 32 writers and 16
searchers, and after 45 s a restart of everything with empty reader disks. A bug counts as caught only if the output names
the expected promise, so a build that merely crashes does not pass.

## Results

One run of each, on a shared 32-core machine.

| Patch | Bug | Caught by | Violations | Answers checked |
|---|---|---|---|---|
| none | | nothing, as required | 0 | 12,800 |
| `torn-lane` | The vector lane reads 100 ms behind | P2: a hybrid hit differs from the reference | 1,634 | 7,522 |
| `stale-statistics` | Ended versions count in BM25 for another 100 ms | P2: score 3.62647, expected 3.6182137 | 5,019 | 8,691 |
| `lost-write` | One write in 997 reaches no consumer | P1: an acknowledged write is missing from the change feed | 19 | 12,368 |
| `shifted-cursor` | A hybrid page starts one hit late | P5: a hit is missing from the joined pages | 123 | 12,616 |
| `premature-history-deletion` | History segments leave the manifest at once | P2: a hit differs from the reference | 36 | 6,392 |
| `premature-file-deletion` | Files of live segments are deleted from the object store | The final read of every document: "did not recover within 3 minutes" | | |

All six were caught again on `2f0afde`, by the same promises, and the unpatched build passed. Only `stale-statistics` needed a new
patch, because its code had moved.

`unproved-answer` came later: the root returns its candidates even if their proof fails. It runs on 32 partitions with
`readers_per_merger=2`, because a reader with the whole collection needs no proof. P2 caught it with 7 violations in 5,345 answers,
and the unpatched build had none in 10,704 on that cluster. Three patches had gone stale by then, so CI now checks that all apply.

## What this showed

- **Premature deletion needed two patches.** Deleting live objects gives no wrong answer: readers keep their copies, and
  without them they refuse. So `verify` sees it only as a cluster that never recovers, and only if readers lose their disks
  during the run. Dropping history too early is the variant that changes answers. A history segment needs 1,024
  ended rows in a partition, which is why the run has few partitions and many writers.
- **The broker hides part of a torn lane.** It compares each fetched version with the ranked one, and that run had 839
  `unavailable` refusals where the unpatched one had none. A refusal is no violation, so read the outcome counts
  too: refusals without a fault point to a bug.

## The consumer simulation

The log's consumers had only tests on real sockets. `LogScanner` and `ShardReader` now take a `ConsumerEnvironment`, and
`ConsumerSimulationTest` runs them against real shard members with lagging, paused, dead and wiped replicas, duplicates,
expired batches, missed cuts, drops and truncation. The scanner blocks, so the simulation has no scheduler: the cluster takes
seeded steps whenever the scanner waits. 2,000 seeds took 5.6 s and found no bug in the product. They did correct the test's
model, which did not expect an empty write to reach a subscription (it yields no mutation).

| Change to the product | Result |
|---|---|
| A record exactly at its deadline is void | Seed 1: `NoRecordIsSkipped` |
| The record at the position is delivered again | Seed 2: `RecordsArriveOnceAndInOrder` |
| A missed cut is not noticed | Seed 1: `NoRecordIsSkipped` |
| Buffered entries are dropped when a member fails | Passes, rightly: the buffer is always empty when a page is awaited |
