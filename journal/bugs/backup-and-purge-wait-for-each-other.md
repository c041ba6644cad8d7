# A backup and a purge could wait for each other

**Found by** the independent tester of the last fixes, by reading the code (`backup_and_purge_wait_for_each_other`). Three runs on real processes did not show it; a test with a simulated broker does.

**Cause.** While an erasure is pending, [flushes discard a replaced collection at once](erasure-rewrites-dropped-rows-in-loop.md). If a collection is replaced during every round of flushes, a backup must therefore wait for the
erasure. A purge that had started after the backup's pin waited for that pin, so the backup reached any `--timeout`, and exited with 1.

**Fix.** After each round without a complete snapshot, the backup moves its pin to the timestamp that all partitions have flushed. It can use no earlier snapshot of a later checkpoint.

**Cost.** Two more commands in each such round.

**What remains.** The backup still waits for the purge's `snapshot_retention` and rewrites, which outlast the default `--timeout`. It then saves the other collections, and exits with 1. Keeping the replaced rows until the erasure
is due would shorten that wait. I rejected it: a flush during damage discards the collection's deletes, and a later merge that keeps its rows [makes the purge miss them](purge-misses-drop-during-damage.md).

**Tests.** `CheckpointWaiterTest`. `CatalogHistoryTest.offersACatalogWhileAPurgeWaitsForItsRetention` is expected to fail.
