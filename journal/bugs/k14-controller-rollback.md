# Restarted nodes served the state of rolled-back controllers

**Found by** the developers, as a stated limit of 0.4.0. The independent tester of the operator's tools reproduced it.

**Symptom.** All nodes restarted, the controllers on old copies of their disks. A search returned a deleted document, and a write was acknowledged.

**Cause.** Nothing named a history. Nodes compared manifest versions and timestamps, but restored controllers assign the same ones again, and
unflushed writes change no manifest. Only a starting indexer looked at the store. A running node followed the restored controllers if it
reconnected after their timestamps had passed its own, and no flush had been lost.

**Fix.**
- The first entry of each Raft term of the controllers starts an *epoch* with a random id. Restored controllers must elect a leader, so a
  timestamp and its epoch id name one history. The view has the last 1,024 epochs, and the timestamp of the last write, creation or drop.
- Every node records that position in its file `last-write`, and the catalog backup has it too.
- `RollbackGuard` starts no role while the node's disk or the store has a position that the controllers lack. `LocalView` does the same check
  in a running node. Such a node says so in its heartbeats, and all brokers then refuse requests for collections.
- The documented return to a backup deletes `catalog-*`. An indexer that starts on such a store commits a restore version, which releases the
  nodes that have kept their disks.

**Rejected.**

| Option | Reason |
|---|---|
| Every node exits, like the indexer | Nodes with empty disks would serve the old state, and readers would exit in a documented restore before the indexer has confirmed it. |
| The controllers store the finding | The operator could not withdraw a wrong one, such as that of a disk from a test copy of the cluster. |
| The latest cut as the position | A third controller that had every write, but not the last idle cut, would be refused. |

**Tests.** `RollbackGuardTest`, `RollbackGateTest`, `ControllerRollbackTest`.

**Cost.** While there are writes, each node overwrites 32 bytes up to ten times a second without fsync, and the catalog backup is written at every pass
of garbage collection, even if indexing is paused. A starting reader or broker reads that backup, and waits up to 2 s longer for an unreachable store.
One node with a disk of a diverged copy of the cluster stops all requests until it is stopped.

**Not detectable.** A rollback of which no running node and no reachable store has a trace.
