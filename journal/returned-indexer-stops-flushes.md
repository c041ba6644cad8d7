# Two live indexers with one name stop flushes (open)

**Found by** the independent tester of the core, in 3 of 3 runs: an indexer was paused, a successor started with its `--name` at a new
address, and the first resumed. Partitions did not flush for the remaining 44 to 49 s, and `wait-healthy` succeeded. No write was lost.

**Cause.** `NodeRegistry` and `Assignments.getPartitions` identify a node by its name alone, so both processes own the same partitions.
`ObjectLedger.beginAttempt` keeps one attempt for each name, so each process aborts the other's flush.

**Not fixed,** and no fix was attempted, for lack of time. A name should stay bound to its address while that address sends heartbeats,
and a node should work only on assignments with its own address. That must not delay a node that restarts at a new address.

**Workaround.** Give a successor its own name, or end the old process first.

**Test.** `NodeRegistryTest.aSecondProcessDoesNotTakeTheNameOfALiveNode`, an expected failure. It shows that the registry confuses the two
processes; it runs no flush.
