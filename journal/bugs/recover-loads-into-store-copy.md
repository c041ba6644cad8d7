# `recover` uploaded its segments into the copy that it read

**Found by** the independent tester of backups, with `recover_loads_into_store_copy`. With `AWS_*` of a mirror, the bulk load wrote to the mirror, the cluster
listed lost segments, and the command hung.

**Cause.** A load accepted any location with the cluster's marker, which every copy has. `bulk-load` and `reindex` did the same.

**Fix.** A load writes nothing until the location has a checkpoint with its new collection (`LiveStoreCheck`), which the indexer now writes as soon as a load begins.
That also covers a directory's copy at the same path, and a store's old location. A mirror that is kept up to date gets that checkpoint too, so `recover` also requires the
cluster's S3 endpoint. It uses the log if either check fails. The other two commands accept another endpoint, which may be a tunnel to the same server.

**Cost.** A load needs a running indexer, and fails after 50 s without the proof. `LoadStatus` has the endpoint.

**Tests.** `LiveStoreCheckTest`, `BulkLoadTest.aLoadWritesNothingToACopyOfTheStore`.
