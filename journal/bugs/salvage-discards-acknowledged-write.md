# A salvage discarded a write just before its publication

**Found by** the independent tester of backups (`salvage_discards_acknowledged_write`). A write between the salvage's last read of the feed and its `replace` was
acknowledged and lost, and the command exited with 0.

**Cause.** The check and the publication were separate requests.

**Fix.** `replace` takes `if_unchanged_after_ts`, which the controller tests against the collection's records, including those of the command's own cut. A bulk-loaded
salvage publishes through the same request. The controller can refuse without a write, for a void record or for records of unknown collections, so the salvage then
reads the feed again, and makes up to five attempts. I did not reuse `copied_through_ts`, which would let any client publish the copy of a reindex.

**Cost.** Two optional fields of `replace`.

**Tests.** `RecoveryPublicationTest.salvageFailsForAWriteJustBeforeItsPublication`, `PublicationsTest.unchangedConditionCoversTheCommandsOwnCut`.
