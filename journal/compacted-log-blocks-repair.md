# After a return to a backup, a repair waited for a log that it did not need

**Found by** the independent tester of the operator's tools.

**Symptom.** The log nodes kept their newer disks, and the backup lacked a `keyword` file. It stayed `repairing`, and keyword searches were refused.

**Cause.** The repair tried the log first. The controllers retained the range, but all members had compacted it, and a subscription retries without end.

**Fix.** A segment with intact `rows` and `text` files is rebuilt from those, before the log is tried.

**Open.** If `rows` or `text` is damaged, the repair [still waits for those entries](newer-log-disk-lacks-retained-changes.md), and the segment is not listed as lost.

**Test.** `StoreRepairTest.rebuildsAnIndexFileWithoutReadingTheLog`.
