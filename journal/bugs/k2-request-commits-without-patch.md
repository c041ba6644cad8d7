# A request committed without its patch

**Found by** the author of [patches](../conditional-writes.md), as a stated limit. The independent tester of faults showed it in 20
of 20 trials, with two concurrent requests that each add 60,000 values to a document of 99,000.

**Cause.** Both passed the size check before either committed. Consumers skipped the later patch and applied the rest of its
request.

**Fix.** A consumer sees only its partitions and a shard only its records, so the sequencer decides. A record carries an
`AttributeGrowth`: the snapshot of its check, the headroom of its fullest document, the most that it adds to one document, and
14-bit hashes of the ids. Shards pass these on in their reports. `AttributeGrowthHistory` voids a record if those that committed
since its check, in its collection and with a common hash, add up to more than its headroom. The cut lists the void timestamps, so
the writer and all consumers agree. The broker then checks again, and either commits or refuses the whole request. It no longer
reads after the commit.

- Every patch leaves room for an upsert of 16,384 values, so ordinary upserts report nothing.
- The controller keeps at most 60 s and about a million hashes. An older check is void.
- An accepted loss, or a batch of release 0.4.0, changes documents by an unknown size and voids the checks before it.
- A void record adds nothing, so one of any set of competing requests commits.
- Consumers still skip an oversized patch, because logs of release 0.4.0 must replay to the same rows.

| Rejected by reasoning | Why |
|---|---|
| Compare the headroom with the log bytes in the cuts | 200,000 values can take 400 KB, so any bulk load would void every patch. |
| One counter for each collection | A full document could never be patched while others are. |
| Apply a checked patch even beyond the limit | The excess has no bound. |
| Lock the id in the controller | Two more Raft entries for every patch. |

**Cost.** The controller's entries grow with each request that has patches, by a fixed part and up to 2 bytes an id. Concurrent
patches of one nearly full document commit one at a time. I did not measure throughput.

**Tests.** `ConcurrentPatchTest` on real processes, `AttributeGrowthHistoryTest`, `PatchGuardTest`.
