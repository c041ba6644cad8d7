# A cached file with a read error was never downloaded again

- **Found by** the independent tester of the core (`unreadable_cached_file_not_replaced`), with a preloaded `read` that returns EIO for one file.
- **Symptom.** A restarted reader never loaded the partition, and an indexer stopped flushing it, although the object was intact.
- **Cause.** Only a wrong size or checksum deleted a cached copy. A read error was retried on the same file.
- **Fix.** A read error during verification names its file. The reader or indexer verifies the store's object, and then deletes the copy.
  It keeps the copy of a damaged object, because the error may be temporary and the copy the last one.
- **Test.** `UnreadableCopyTest` covers the indexer, and two of its cases fail without the fix. Only the tester's script covers the reader.
- **Cost.** The object is read twice.
