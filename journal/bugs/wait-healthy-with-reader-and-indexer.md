# `wait-healthy` never returned with a reader that is also an indexer

Found by the independent tester of the log. It reported the node as loading for ever.

**Cause.** It compared the served partitions with a count that includes the indexer's.

**Fix.** The status has `loading_partition_count`: the partitions assigned to the node as a reader that it does not serve.

**Test.** `ClusterHealthTest`.
