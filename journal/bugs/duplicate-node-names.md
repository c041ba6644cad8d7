# A purge ignored a second reader with the same name

**Found** by reading the code. Two readers with one `--name` overwrote each other's heartbeats, so one's confirmation of an erasure counted for both.

**Fix.** Every role's name is bound to an address, as [an indexer's was](returned-indexer-stops-flushes.md). A duplicate delays every erasure while it
sends heartbeats. After 5 s the leader tells it to stop, and it closes its roles, deletes its caches and exits.

| Rejected option | Reason |
|---|---|
| Stop at the first duplicate heartbeat | A node that restarts at a new address looks the same for 2 s, and would lose its cache. |
| Let the node compare its address with its assignment | Log nodes and controllers have none, and a stale view proves nothing. |
| Stay idle, as duplicate indexers did | Once it is stopped, nothing records that its disk has documents. |

A duplicate keeps running while any object is damaged, because its cache may be the last copy. Two processes that also advertise the same address are still one node.

**Tests.** `NodeRegistryTest`, `DuplicateNameTest`.
