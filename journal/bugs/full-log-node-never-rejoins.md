# A log node that restarted with a disk full of its own log never rejoined

**Found by** the independent tester of the core. The node kept 103 MiB of logs that the cluster had truncated, and the next restart of a
peer stopped the cluster.

**Cause.** Appends stop at 2 MiB of free space, and opening a member or receiving a snapshot needed the same 2 MiB. Only an open member
deletes its log.

**Fix.** What frees space may use the space that appends leave. Opening a member, a vote and a snapshot from the leader need only 512 KiB
beyond their size. Concurrent appends can overrun their margin, so the last 2 MiB of `disk-reserve` are released only to keep 1 MiB free,
which is too little for any append. A member that still cannot open says so once a minute.

**Cost.** Appends get 2 MiB less of the reserve file.

**Tests.** `FullDiskRecoveryTest.memberWithoutSpaceForEntriesOpensAndDeletesItsLog` and `DiskLimitsTest`.
