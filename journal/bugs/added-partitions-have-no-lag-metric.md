# Added partitions had no lag metric

`added_partitions_have_no_lag_metric`. **Found by** an independent tester. After `set-partitions`, a stale new partition raised no `TidemarkPartitionStale`.

**Cause.** A broker registered `tidemark_partition_lag_seconds` once, for the partitions at its start.

**Fix.** Each scrape registers the missing gauges.

**Cost.** None.

**Test.** `HttpApiTest.exportsTheLagOfAnAddedPartition`.
