# One unreadable object ended the whole recovery

**Found by** the independent tester of backups, with `unreadable_object_stops_recover`. The output was `error: Is a directory`, and no collection was published.

**Cause.** Only a missing or corrupt object was recorded as a defect. Any other failure ended the run.

**Fix.** If a second read fails too while the store still answers a listing, the collections that need the object are refused by name, and the others are published.
`--salvage` refuses them as well, because the object may be intact. If the second read succeeds, the download is repeated. An unreadable older checkpoint no longer
ends the search for an alternative, and the error for an unreadable one names it.

**Cost.** None.

**Test.** `BackupTest.anUnreadableObjectCostsOnlyItsCollectionAndIsNotSalvaged`.
