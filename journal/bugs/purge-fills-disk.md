# A purge filled the disk and stopped writes during the copy hold

- **Found by** the independent tester of the store fixes (`operator/purge_fills_disk_and_stops_writes`).
- **Symptom.** All nodes shared a disk with a store of 34 MiB, 72 MiB free and a minimum of 64. A purge of 100 documents left 35 MiB free,
  and 79 of 80 writes got `overloaded`. By the code, that lasts for the hold of 9 minutes. No data is lost.
- **Cause.** The [copy hold](slow-store-copy.md) keeps replaced segments also on a low disk, and `TaskDiskBudget` admits an erasure's merges
  down to a quarter of the minimum. An erasure therefore needs a second copy of all partitions that it rewrites.
- **Fix.** `RewriteAdmission` admits rewrites in batches that leave a local store's disk above its minimum. The others wait until the batch's
  inputs are deleted. The rewrites after a drop had the same fault, and follow the same rule. Waiting ends, and the disk may become low, if:
  - The disk is low, and no batch holds space. A drop therefore still frees a full store.
  - No rewrite has fitted for a whole hold. The rest then run together, because one at a time would stop writes for one hold each.
  - A quarter of the time that `max_erasure_delay` gives the rewrites has passed. Erasure has priority over writes.
- **Rejected.** Waiting while retired segments exist never ends under load, because every flush retires some.
- **Result.** One run each on real processes, with 8 partitions, a store of 32 MiB, 16 MiB above the minimum and a hold of 65 s: 47 of 119 writes
  were refused before the fix, and 0 of 141 after it. Both purges completed.
- **Cost.** On a disk without space for a second copy, a purge takes a hold and up to 20 s more for each further batch. By the defaults, that is at most 3 hours,
  which count towards the rewrite time of P9.
- **Test.** `RewriteAdmissionTest`. It has the former expected failure of `IndexerDiskSpaceTest`, with the same sizes, and also requires that all rewrites finish.
- **Open.** A partition that is larger than the space above the minimum still makes the disk low for one hold: both its copies must exist then.
  `aPartitionLargerThanTheSpareSpaceKeepsTheMinimumFreeSpace` is expected to fail. Indexers that share a store decide from the same manifests, but do not
  coordinate, so together they can exceed a batch. Several indexers were tested in simulation only. Ordinary merges are not postponed.
- **Attempts at the rest,** in that test's simulation. Postponing such a rewrite until its deadline only moved it, from under 600 s to 10,695 s, and also kept a drop from freeing a full store.
  Postponing it without a deadline kept the minimum, but none of the 16 partitions was erased. Objects are immutable, so the output exists before its input can go, and the
  input must stay for the hold. The remaining choices are to delete it early, which loses rows from a running copy of the store, or to let writes take the reserve of flushes and Raft. Refusing writes for one hold loses nothing.
