# After a return to a backup, a repair waited for a log that it did not need

**Found by** the independent tester of the operator's tools.

**Symptom.** The log nodes kept their newer disks, and the backup lacked a `keyword` file. It stayed `repairing`, and keyword searches were refused.

**Cause.** The repair tried the log first. The controllers retained the range, but all members had compacted it, and a subscription retries without end.

**Fix.** A segment with intact `rows` and `text` files is rebuilt from those, before the log is tried.

**Test.** `StoreRepairTest.rebuildsAnIndexFileWithoutReadingTheLog`, which times out without the fix.

## With a damaged `rows` or `text` file

**Symptom.** The repair still waited for those entries. It tried no other source, and did not list the segment as lost.

**Fix.** A subscription tells its consumer once every member of a shard has refused the same entry as compacted. The repair then plans again
without the log ranges that contain that entry. Nothing is truncated or stored, so a later attempt uses a member whose disk was restored meanwhile.
A timeout was rejected, because it would list segments as lost during an outage of the log.

**A regression that this would have caused.** Shards are compacted separately, so the log may now have the range of a segment that is older than a lost one.
Its replay revived a document that `--older-documents delete` had removed. Such a range is [no longer replayed as a whole](history-repair-revives-deleted-documents.md).

**Tests.** `CompactedShardTest`, `StoreRepairTest.rebuildsFromMergeInputsIfTheLogNodesHaveCompactedTheRange`,
`AcceptedLossTest.listsASegmentAsLostIfTheLogNodesHaveCompactedItsRange` and `repairRevivesNoDocumentThatTheLossOfACompactedRangeRemoved`.

**Cost.** None is known. The repair still waits while a member of the shard is down, because that member may have the entries.
