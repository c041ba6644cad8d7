# A valid import failed with `cursor_expired`

**Found by** the independent tester of the import fixes. It took a stale row for a deleted id, and a scan that outlasted `snapshot_retention`.

**Cause.** `StoredCollection.Remote.scanDeletes` held no pin.

**Fix.** It shares the pinned scan of `scanVersions`.

**Test.** `ImportOutageTest.holdsAPinWhileScanningDeletes`.
