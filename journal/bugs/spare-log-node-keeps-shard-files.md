# A spare log node kept the files of a shard through a purge

**Found by** the independent tester of the operator's tools, as a lead.

**Symptom.** A log node ran on a copy of a member's disk, under another address. It kept deleted text after `purge` had succeeded.

**Cause.** Only members and replaced members erased a shard's files, and the controller asked only members.

**Fix.** The node reports such files, and erasures wait for them. It deletes them once every record that was sequenced at its start has left the log, and all
members are live. Deleting them at once could destroy the last copy after a mistyped address.

**Tests.** `UnusedShardCleanerTest`, `ErasuresTest.purgeWaitsForLogFilesOnANodeThatIsNoMember`.

**Cost.** Such a node delays erasures while that shard is degraded.
