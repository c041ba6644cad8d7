# Open leads

These are suspicions of the independent testers and of the authors of the fixes in 0.7.0. None has a script. They come from reading the code,
unless marked "seen". [bugs.md](bugs.md) links the leads that have a result.

## Log, Raft and timestamps

- Generations are in memory. If both peers restart and each reaches another of two processes, both processes act until the peers' next exchange.
- Seen: the successor of a hung log node rejoined only after 20 s, when its peers' keepalives had failed, and that of a machine without power after 10.7 s. So did 0.6.0.
- A member that is opened again for a higher generation forgets `acceptLoss` and its departed members, so it waits or refuses.
- Seen: a member whose wall clock went back warns of a second process.
- A command's deadline is 5 s above the latest cut, so none commits while a cut takes over 2.5 s.
- While the controllers have no leader, batches that have timed out never settle, so bulk writes can get `overloaded` instead of `unavailable`.
- `SnapshotInstaller` waits for the reload without a timeout.
- Seen: one history had six reports of early expiry just below a reindex's publication. The checker probably missed that publication while writes were stopped.
- Only read by a tester: `RecipientCheck`, the nodes' readiness, the refusal of batches past their deadline, and clients that lower their timestamp.
- Not tried: two processes on log-only nodes or under split DNS, five controllers, sole members with generations, and machines that are reverted with their memory.

## Readers and brokers

- A merge's native memory grows with its rows (N80). N81 has had no attempt.
- `RETAINED_BYTES` counts a block once for each search. A key with only prefixes has one more share than it has collections.
- While a read of the key file blocks, a later replacement is never read, so a revocation does not apply.
- A patch's estimate of work omits the expansion of the stored text by normalization.
- `TakeoverDelay` never resets its doubled timeout.
- The test of every request field at its limit omits the operator's requests and the lines of a batch.
- No test would notice a further fall of vector recall above the gates (N20).
- Only tested in one process: two indexers with one name and address, partly applied requests, and two loads in one cut.

## Reindex, repair, backup and erasure

- A lost history segment with a load gets no partial repair, so the other collections' pinned snapshots stay refused.
- A reader that lacks a segment serves nothing of its partition during a long partial repair, or while a complete repair keeps failing.
- A repair that commits after a salvage has read its partition is not noticed.
- Seen: with one partition and an unflushed patch of a lost collection, `backup` saves nothing, and advises to check the indexers.
- Seen: `drain --wait` of a reader times out with misleading advice while a segment is lost. Segments piled up unmerged during repeated repairs.
- `FullDiskReloader` counts installed substitutes as obsolete, which can cause a needless reload.
- A location that refuses even an empty object, and is full only of a killed run's objects, stays full.
- `rm STORE/*` leaves the trash directory, so that rollback is not fenced. A regular file named `_trash-*` fails every pass. The unlink in that directory has no fsync.
- A purge skips its scans if every indexer is drained and stopped. An old `drain NAME@ADDRESS` hides a node that later returns to that address.
- A backup that waits for a purge which started after its pin can exit with 1.
- A reindexed collection's source records leave the log if `backup_location` is set over an hour after a loss (the rest of N4).
- `LiveStoreCheck`'s stopwatch runs on after a load without a proof, so a later load of that process can fail at once.
- Not tried on real processes: a superseded partial repair, a recovery that races a partial repair, upgrades of large partitions, and loads with several workers.

## Commands, clients and the console

- A CSV row with a quoted comma above the header may be skipped as a title. `13.04.26` is refused as a version.
- Seen: a dated delete that ties with the stored version stops an import. It is found only while writing.
- Python tries an excluded broker every 5 s, possibly with a write. The Java client widens a `Float` by its shortest text.
- An interval's bound below -1.8e308 makes the Java client's `FacetCount` throw.
- Seen: a hybrid cursor of 0.3.0 gets 400 instead of `cursor_expired`.
- `wait-healthy` applies a broker's 30 s only if it has itself seen that broker unready.
- The Kubernetes NetworkPolicy was accepted by an API server, but never enforced by a network plugin.
