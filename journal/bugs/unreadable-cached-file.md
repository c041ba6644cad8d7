# A cached file with a read error was never downloaded again

- **Found by** the independent tester of the core (`unreadable_cached_file_not_replaced`), with a preloaded `read` that returns EIO for one file.
- **Symptom.** A restarted reader never loaded the partition, and an indexer stopped flushing it, although the object was intact.
- **Cause.** Only a wrong size or checksum deleted a cached copy. A read error was retried on the same file.
- **Fix.** A read error during verification names its file. The reader or indexer verifies the store's object, and then deletes the copy.
  It keeps the copy of a damaged object, because the error may be temporary and the copy the last one.
- **Test.** `UnreadableCopyTest` covers the indexer, and two of its cases fail without the fix. Only the tester's script covers the reader.
- **Cost.** The object is read twice.

## The unreadable copy of a lost object

The independent tester of this fix lost an object whose only copy had a read error (`unreadable_copy_of_lost_object`). The node keeps that copy and counts as its repairer,
so `accept-loss` refuses, and the reader serves no collection of the partition. Deleting the file that the node's warning names should end this; that was not run.
Since 0.6.0, the node still retries the upload, but no longer offers the repair, so the segment is declared lost. That [gives up nothing](../checkpoint-repair.md).
`UnreadableCopyTest.nodeWithAnUnreadableCopyStopsOfferingARepair` covers it. The reader still loads the partition only once the file is removed or the object is repaired.
