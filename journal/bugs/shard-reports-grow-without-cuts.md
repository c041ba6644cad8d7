# A log node without cuts built ever larger shard reports

**Found** as a lead from the code, and reproduced in a unit test only.

**Cause.** A report listed every entry since the last cut that the node had seen. A leader builds one after each entry, on the apply thread. While it was cut off from
the controllers, its followers kept the writes going, so its work grew with the square of their number.

**Fix.** A report covers at most the first 1,024 of those entries. It is then the report that a lagging follower would send, and the next one follows its cut.

**Cost.** A backlog takes one cut for each 1,024 entries.

The node's heap still grew by one summary for each entry, [until 0.6.0](../log-load-in-wide-clusters.md).

**Test.** `ShardStateTest.reportDoesNotGrowWhileNoCutArrives`.
