# A purge missed a paused reader whose name another process had taken

**Found by** the independent tester of the leads (`purge_misses_paused_duplicate`). The purge exited with 0 while the paused process's cache had the text.

**Cause.** The replicated state knew caches only by node name, and the leader forgot a duplicate after 2 s of silence.

**Fix.** `KnownNodes` replicates each process with caches, by name and address, with an id of its data directory. A purge waits for it until it reports their deletion,
another process runs on that directory or at that name and address, or it is drained. The id includes an inode number, so a copy of a directory has another.

**Cost.** A node that is replaced under its name, with both a new address and a new disk, blocks purges until `drain NAME@ADDRESS`. There are new fields in heartbeats, entries and
snapshots, and a file `directory-id`.

**Tests.** In `ErasuresTest`: `purgeWaitsForAProcessWhoseNameAnotherHasTakenUntilItIsDrained`, `purgeWaitsForTheCachesOfAnotherRoleAlsoWhileTheirNodeIsAbsent` and
`purgeDoesNotWaitForTheOldAddressOfADataDirectory`.
