# `recover` failed if `backup_location` had no space for the load's copy

**Status: fixed** (`recover_fails_on_full_backup_location`).

**Found by** the independent tester of the store's fixes, as a regression of [the load's copy](n2-loaded-rows-not-repaired.md). The location had 1.5 times the size of its backup. `recover` indexed the collection, retried the copy for a minute, and restored nothing.

**Cause.** `recover` used the log only if the copier's probe failed. That is an empty object, which a full location accepts. A segment's failed copy ended the load and the run.

**Fix.** In `recover`, whose rows are still in its source, the copy is optional. After two retries it deletes the incomplete copy, warns once, and loads the rest without one. `bulk-load` still fails, because the store would have the only copy.

**Cost.** After that warning, no repair can rebuild the recovered rows until the next backup.

**Not changed.** A location that hangs, without an error, still blocks the load.

**Test.** `LoadCopierTest.aFailedOptionalCopyIsDeletedAndCausesOneWarning`. Only the script has a full volume.
