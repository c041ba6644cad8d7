# Writes did not resume after the inodes ran out

**Found by** the independent tester of the operator's tools. Another program took all inodes for 30 s. No disk was reported as low, and a minute
after the inodes were freed both shards were still `unavailable`.

**Causes.**

1. `DiskSpace` counted only bytes, so writes went on until a new segment could not be created.
2. Ratis reports no failure to store a term or a vote. A candidate ends its election thread and stays a candidate for ever. A voter or
   follower fails one call, and then goes on with a term that is not on its disk.
3. A failure of our own directory fsync also failed only the call. The leader then sent only heartbeats, each of which failed in the same
   way, so no log write ever reported the fault. `FullDiskRecoveryTest` had met this, and commit 6b8d3f40 removed that fault from the test.

**Fix.**

1. `FreeInodes` reads `statvfs` on Linux. A disk is low below 256 free inodes, and flushes and merges stop below 64. Appends to open Raft
   segments go on, so searches stay fresh. A member neither starts, stands for election nor votes below 8.
2. A candidate without an election thread [becomes a follower again](failed-vote-stops-candidate.md).
3. Any file system error in an inbound call is a failure of the member. As for a log write, the member is opened again on a full disk, and
   the node exits otherwise.

**Tests.** `FreeInodesTest`, `FullDiskRecoveryTest.candidateThatCannotStoreItsTermStandsAgain`, and
`memberRestartsIfItCannotCreateAnyFile`, which restores the removed fault, with and without an election.

**Cost.** One more `statvfs` for each check of the disk.
