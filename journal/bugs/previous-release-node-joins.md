# A node of the previous release joined, and deleted documents

**Found by** the independent tester of the runbooks (`previous_release_node_joins`). An indexer of 0.5.0 flushed the conditional
deletes of a 0.6.0 cluster as unconditional ones.

**Cause.** The report says that no call carries a version. One did: every method name has had the prefix `v2.` since 0.5.0. Release
0.6.0 gave records new meanings and did not raise it, and nothing asked for that decision.

**Fix.** The protocol version is 3, and lives in `Release`. A refusal names both releases, and both sides log it. `SchemaVersionTest`
fails when a `.proto` file changes until someone records the versions that go with it.

The same mistake was in the commands. `bulk-load`, `reindex` and `recover` write segments themselves, and their route assumed that
they run the broker's release. It now requires the protocol version. Checkpoints have version 2, so an earlier `recover` refuses a
backup whose new fields it would ignore.

**Rejected.** Making a new node exit when the controllers run an earlier release: where all nodes are restarted at once, the first
new ones would exit for no reason. They wait and log instead.

**Cost.** All nodes and those commands must be upgraded together.

**Tests.** `RpcNamespaceTest`, `LoadReleaseTest`, `SchemaVersionTest`.
