# An accepted loss discarded patches that it did not list

**Found.** The independent tester of the repair fixes patched 100 documents while the indexer was down, and then lost their
segment's `text` file. After the acceptance and a resend of the listed range, none had the patch.

**Cause.** An unflushed patch is resolved after the loss, and finds no document. The list had only the segment's own range.

**Fix.** Before it reports or applies a loss, the indexer finds the last unflushed patch of a key that is live in the segment, or
of any key of its collections if the `rows` file is lost. The damage record keeps that timestamp, and the listed range extends to
it. A later patch returns an accepted loss to `lost`, so an acceptance discards only what was listed.

**Test.** `AcceptedLossTest.listsTheUnflushedPatchesOfLostDocuments` and `requiresAnotherAcceptanceForAnUnlistedPatch`.

**Cost.** Each attempt on a lost segment reads the partition's unflushed log. The range can include writes that survive.

**Rejected.** Extending every range to the present needs no record, but no longer tells which writes are lost.
