# One patch made an indexer download every segment of its partition

**Found** on four partitions of 15M documents. `verify` patched its own small collections, and the indexer began to download 28 GB to a disk of 24.
No partition was flushed in the next 4 minutes, after which the run ended.

**Cause.** A flush with a conditional write opened all older segments, and with a patch all of their files, whichever collections they held.

**Fix.** It opens a segment only if the manifest lists a collection there that has such a write.

**Test.** `UnreadableObjectTest.aFlushDownloadsNoSegmentOfAnotherCollectionForAPatch`.

**Remains.** A merge can put the rows of a small collection into a large one's segment, and a patch of the large collection needs all of its files.
[Sizing](../../docs/operations.md#sizing) says so.
