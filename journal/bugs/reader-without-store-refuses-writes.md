# One reader without the object store stopped the writes to its partitions

**Found by** the independent tester of faults. The reader applied the log but installed no manifest, so its delta filled. Writes got `overloaded`
although the other replica was healthy, and the spare stayed idle.

**Cause.** Brokers refused writes if any replica's delta was full, and the controller looked only at the applied timestamp.

**Fix.** Brokers refuse only if no responsive replica that keeps up with the full one has room. A reader reports a partition whose installation has
failed, or has used no CPU time, for `replica_timeout`, and the controller replaces that replica. The reader waits for a newer manifest or a full
delta before it reports, so an outage of the whole store, in which nothing is flushed, starts no downloads. A damaged object does not count, because no
other reader could download it.

**Tests.** `ReaderPoolTest`, `StalledReplicaTest`, `InstallationProgressTest` and `PlacementPlannerTest`.

**Cost.** Without a spare, the cut-off replica's delta grows past `max_delta_row_count`, on its own disk.
