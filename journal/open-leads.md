# Open leads

These are suspicions of the independent testers and of the authors of the fixes in 0.7.0. None has a script. They come from reading the code,
unless marked "seen". [bugs.md](bugs.md) links the leads that have a result.

## Log, Raft and timestamps

- An emptied member that copies a part of the log and restarts loses `mayHaveLostEntries`, and then accepts `exclude-member`.
- A superseded process still follows a leader whose requests are in its sockets, so two processes could acknowledge as one member.
- Seen: a member that only lags, or is cut off, logs that it cannot lead and advises `recover`.
- A broker whose monotonic clock stops for longer than `log_retention` can acknowledge a queued write of a collection whose drop has expired from its view.
- A skip within a term is in no epoch. After a machine is reverted with its memory, abandoned timestamps, cursors and feed positions can pass.
- After a backup, a skip to a wrong wall clock and a restore, both clients keep a `min_ts` in the future, and get `min_ts_not_reached` even after a new write.
- `UptimeClock` can count another leader's unmeasured skip against cursors that are younger than it.
- A command's deadline is 5 s above the latest cut, so none commits while a cut takes over 2.5 s.
- `PauseDetector` never drains while pauses of 400 ms recur within 300 ms, and changes without a deadline are refused meanwhile.
- A TLS `close_notify` behind unread pipelined input is not seen while TCP stays open.
- `replace-member` ends its wait with an error if `commit_unknown` outlasts the client's attempts.
- While the controllers have no leader, batches that have timed out never settle, so bulk writes can get `overloaded` instead of `unavailable`.
- `LockedDirectories` normalizes `link/../x` without resolving the link, and then does not notice a lost lock.
- Only read by a tester: failed fsyncs, `exclude-member`, readiness and `RecipientCheck`. No test has a real `EIO`.

## Readers and brokers

- Two loads that attach to one partition in one cut share a `load_ts`. A reader that takes the manifest between their differences could serve the second as empty.
- An exception in the middle of a request leaves it partly applied in the head. If that head is sealed first, `publishSources` raises `appliedTs` to it.
- Credits are per broker, so nine brokers with writes of 16 MB can reach a collection's backlog bound, which stops the partition.
- `WriteCost` does not count a patched document's text or vector.
- `PatchGuard` measures a patch whose `if_commit_ts` fails, so near the limits its whole request gets 400.
- `RETAINED_BYTES` counts a block once for each search. `HeadBlock.findSimilarTerms` holds the monitor of `appendRow`.
- One collection can take all threads of the JSON parser. A key with only prefixes has one more share than it has collections.
- No test requires that `LimitsTest` sends every field at its limit. The deadline check of reranking and the reservation of `collapse` have no test.
- Failures that are only logged, and waits without a deadline, have not been audited.
- The Kubernetes NetworkPolicy was never rendered or applied.

## Reindex, repair, backup and erasure

- A fenced reindex step repeats its void records for 30 s, so deleted text can enter the log after a purge.
- The runbook for a new embedding model does not say to evaluate `if_commit_ts`, which never holds in the copy.
- A checkpoint of 0.5.0 is identified only by its last write's epoch, so an idle one of an abandoned history could be a repair's base.
- A purge does not wait for a stopped node that was drained and then undrained. A block-level clone of a disk ends the record of its stopped original.
- A node that is paused in one upload of `LastCopies` for a whole purge, and then killed, leaves that object until the next erasure.
- A split erasure can keep a dropped collection's deleted rows until a pin ends, if damage coincided with the drop.
- `LiveStoreCheck`'s stopwatch runs on after a load without a proof, so a later load of that process can fail at once.
- A purge that starts after a backup's pin and that backup could wait for each other under frequent replacements. Three attempts did not show it.
- `Erasures.createTarget` can remove a later dropped id that a second pending erasure needs, while a flush from before the drop runs.
- During damage, held checkpoints lose their objects in other partitions, so `recover --snapshot-ts` may fail although a later checkpoint is intact.
- A tester judged `StoreFaultSimulationTest.listProtectedKeys` weaker than the promise. It repeats `DamageHold`'s rule instead of recovering a restored copy, and the
  simulation never reuses a name or drops only one lost collection.
- Only read by a tester: the latest changes of `BackupExpiry` and `LastCopies`.
- Not tried: upgrades with pins and cursors or large partitions, backups of 0.3.0 to 0.5.0, a moved or rolled-back store under load, loads with several workers.

## Commands, clients and the console

- `bulk-load` reports no unknown outcome if the response to its publication is lost and no broker answers for a minute.
- No response has `Cache-Control` (seen), so a caching proxy could serve an old collection or feed page.
- A proxy that repeats a `DELETE` on another broker turns a committed drop into `collection_not_found`. Python takes a proxy's 102 or 103 for the final response.
- The Java client takes a proxy's 502 to a `HEAD` for a healthy broker. Python tries an excluded broker every 5 s, possibly with a write.
- `import` of 0.5.0 writes milliseconds into a collection of microseconds, and a feed consumer of 0.5.0 probably ignores conditions.
- If a reindex switches between the upsert and the read of a large row without a version, `import` repeats the batch and overwrites later upserts.
- An interrupted `delete --filter` cannot continue if it has removed the last document with one of its fields.
- The parts of a split export file are refused, or read as plain JSON. `bulk-load` reopens a JSON file for each range, so it can mix two versions of it.
- CSV rows above the header are skipped silently. `:split` ignores repeated columns. A version such as 1.1.10 is read as a date.
- Seen: a dated delete that ties with the stored version stops an import. It is found only while writing.
- `SettingsBinder.exportedUnit` outlives its file. With a pipe before a file, the first pass may ask for `--vector-dimensions` needlessly.
- Seen: `search` prints interval bounds as float64. Its text output omits `omits_matches`.
- Seen: `bulk-load --replace --text-field subject` adds a second field beside `Subject`. The Java client widens a `Float` by its shortest text.
- Seen once: if the listing fails during a change of key, the console checks the unchecked fields again.
