# An indexer with a mistyped bucket took partitions and never flushed them

**Found by** the independent tester of the operator's tools.

**Cause.** `NoSuchBucket` was retried like an outage. The node already sent heartbeats, so the controller gave it partitions.

**Fix.** A starting indexer or reader exits if its bucket does not exist and the cluster already has a store. A new cluster still waits for its bucket.
Whatever else delays the start, such as a wrong endpoint or key, the node reports no [indexer state](cut-off-indexer-keeps-partitions.md) until its
indexer runs. It then takes nothing from a live indexer, and loses its own partitions after `replica_timeout`.

**Tests.** `ClusterIdentityTest`, `S3FaultTest` and `PlacementPlannerTest`.

**Cost.** An added indexer receives partitions one heartbeat later.
