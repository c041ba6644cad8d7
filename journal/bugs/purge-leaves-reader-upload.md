# A purge left a reader's unfinished upload

Found by the independent tester of the operator's tools. A part of an interrupted repair kept dropped text after `purge` had succeeded.

**Cause.** Uploads of keys of an active attempt were never aborted.

**Fix.** An erasure's scan aborts the uploads of unreferenced keys of finished tasks, as it deletes their objects. A failed abort is retried
with the same keys.

**Test.** `GarbageCollectorTest`.
