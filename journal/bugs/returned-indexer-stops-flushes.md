# Two live indexers with one name stopped flushes

**Found by** the independent tester of the core, in 3 of 3 runs: an indexer was paused, a successor started with its `--name` at a new
address, and the first resumed. Partitions did not flush for the remaining 44 to 49 s, and `wait-healthy` succeeded. No write was lost.

**Cause.** `NodeRegistry` and `Assignments.getPartitions` identify a node by its name alone, so both processes own the same partitions.
`ObjectLedger.beginAttempt` keeps one attempt for each name, so each process aborts the other's flush.

**Fix.** `NodeRegistry` binds an indexer's name to its address while that address sends heartbeats, and an indexer neither begins an attempt nor
starts a task while its assignment has another address. It logs a warning. The placement thus selects one process, with no use of wall clocks or disks.
The other gets the name if the first is silent for 2 s, or is stalled while the other is ready, so a hung process does not block its successor.
It also gets the name if it alone knows of lost writes, so that the guard against a controller rollback sees its report.

**Result.** One run each on real processes, with `flush_interval=2s`. The largest flush lag with both processes was 25.1 s before the fix and 2.2 s after it.
It was at most 2.4 s, from 10 or 15 s after each of these: the successor's end, a plain restart, and restarts at a new port with an empty disk or with the clock an hour back.

**Cost.** By the code, an indexer that restarts at a new address waits until the first heartbeat that is 2 s after its predecessor's last.

**Not covered.** The status does not list the idle process, and a purge does not wait for it.

**One name and one address (N33).** Two processes that also advertise the same host name and port are one node to the controller, and still aborted each other's flushes.
The result of an edit now names the node's active attempt. A process that finds a later one than its own logs a warning, and begins no attempt until the node's partitions
have not been flushed for 30 s. That timeout doubles each time, so it comes to exceed any flush. A new process still begins at once, so a restart costs nothing.
A lease in the controller would have delayed every restart. If a dead process's last command begins an attempt after its successor's, the successor waits once for 30 s.
`IndexerTest.processesWithOneNameAndAddressDoNotAbortEachOthersFlushes` was the expected failure; `TakeoverDelayTest` is new. It was not run on separate processes,
and a purge does not wait for the idle one's cache.

**Tests.** `NodeRegistryTest`, `IndexerTest.onlyTheProcessAtTheAssignedAddressUsesAName`.
