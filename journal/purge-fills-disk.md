# A purge fills the disk and stops writes during the copy hold (open)

- **Found by** the independent tester of the store fixes (`operator/purge_fills_disk_and_stops_writes`).
- **Symptom.** All nodes shared a disk with a store of 34 MiB, 72 MiB free and a minimum of 64. A purge of 100 documents left 35 MiB free,
  and 79 of 80 writes got `overloaded`. By the code, that lasts for the hold of 9 minutes. No data is lost.
- **Cause.** The [copy hold](slow-store-copy.md) keeps replaced segments also on a low disk, and `TaskDiskBudget` admits an erasure's merges
  down to a quarter of the minimum. An erasure therefore needs a second copy of all partitions that it rewrites.
- **Fix.** None was attempted. The hold stays, because it protects data. The sizing rules now state the space.
  A fix could postpone an erasure merge that would make the disk low while held segments are about to free space.
- **Test.** `IndexerDiskSpaceTest.rewritesDuringTheCopyHoldKeepTheMinimumFreeSpace` is expected to fail. It calls `TaskDiskBudget` and simulates the held bytes.
