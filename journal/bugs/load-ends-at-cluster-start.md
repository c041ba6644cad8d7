# Workers of a bulk load exited with "The load has ended"

**Found** in one of four loads on new clusters: 24 of 30 workers exited at their start, while the indexers logged unconfirmed edits for 7 s.

**Cause,** from the code and those two symptoms; not reproduced. `benchmarks/deployment` gave each node the URL of another MinIO server. The endpoint is
part of a store's location, so each of the 12 indexers moved the store as it started. A move ends every upload attempt, and so the load. My first guess, a stale
catalog on a broker, was wrong: the controller itself decides each heartbeat.

**Fix.** The script gives all nodes one name for the store, and resolves it differently on each machine. The error now names this cause. None of three later loads failed.

**Test.** `BulkLoadsTest.aMoveOfTheStoreEndsTheLoadAndSaysSo`.
