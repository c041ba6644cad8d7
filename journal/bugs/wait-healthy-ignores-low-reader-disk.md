# A rolling restart continued although a reader's disk was low

`wait_healthy_ignores_low_reader_disk`. **Found by** an independent tester. `wait-healthy` reported health, and the restart of the reader's peer then stopped all writes.

**Cause.** Writes need one reader with disk space for each partition and lane, but `wait-healthy` checked only the disks of Raft members. The monitor port's
`/readyz`, which paces a Kubernetes rollout, checked no disk.

**Fix.** Both report the low data disk of a reader or a Raft member.

**Cost.** A rolling restart waits until that disk has space.

**Tests.** `ClusterHealthTest.reportsTheLowDataDiskOfAReader`, `NodeHealthTest.lowDataDiskMattersOnlyOnANodeThatWritesNeed`.
