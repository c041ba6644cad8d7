# A restore at a new location waited for readers that could not upload

**Found by** the independent tester of the restore fixes.

**Symptom.** After the documented restore at a new location, `damaged_objects` never became empty.

**Cause.** `SegmentRepair` waited for any node with a cached copy before it tried the segment's ancestors. Readers at the old location had one,
but could not upload it. A reader without the permission to write, or with a hung upload, had the same effect.

**Fix.** The indexer tries every source that loses nothing, whoever has a copy. A copy only keeps the segment from being declared lost.

The first plan, and the first test, had the reader withdraw its claim after a failed upload. That would let an operator accept the loss of a
segment that a running reader still has, and would not cover an upload that hangs.

**Tests.** `UnusableCacheTest`.

**Cost.** If a reader's upload takes over 2 s, the indexer may rebuild the same segment meanwhile.
