# An indexer that never finished starting kept its name

- **Found by** the independent tester of [the fix for duplicate names](returned-indexer-stops-flushes.md), which introduced it.
- **Symptom.** Of two indexers with one name, one could not reach its store. The other stayed idle, and flushes stopped.
- **Cause.** Only a silent or stalled process lost the name.
- **Fix.** A ready or degraded process also takes the name from one that is starting.
- **Test.** `NodeRegistryTest.aWorkingProcessTakesTheNameOfAStartingIndexer`. `aNewAddressTakesTheNameOfASilentIndexer` required the bug, and now lets the new process finish starting.
- **Cost.** None.
