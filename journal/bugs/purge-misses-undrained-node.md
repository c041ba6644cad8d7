# A purge missed a stopped node whose drain was undone

**Found by** reading the code, and reproduced in a module test. A reader was stopped, drained and undrained. A purge then completed without it,
although it was a member of the cluster again and had confirmed no deletion.

**Cause.** A drain deleted both records of the node's caches, and only a heartbeat or a placement created them again.

**Fix.** The records stay, and the drain only hides them. Entries of release 0.6.0 replay as before.

**Cost.** The controller keeps a record for each drained node, as it keeps its name. If a name is undrained for a new machine at another address, purges wait until
`drain NAME@ADDRESS` of the old one.

**Test.** `ErasuresTest.purgeWaitsForAStoppedNodeWhoseDrainWasUndone`.
