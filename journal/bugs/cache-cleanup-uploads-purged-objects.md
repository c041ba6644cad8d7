# The cleanup of a cache uploaded purged objects again

**Found by** the independent tester of the store, with `cache_cleanup_uploads_purged_objects`. A reader was paused while it compared an unassigned cache with the
store. A purge deleted the objects meanwhile, the reader uploaded them again, and the purge exited with 0.
The fix of [the swapped disks](swapped-disks-delete-last-copy.md) had caused it.

**Cause.** `LastCopies` fetched the manifests once, and took each object that the store lacked for a lost one. It left a late upload to the orphan
scan, but the erasure's scan had already run.

**Fix.** It fetches the manifests again before an upload, and skips a replaced object. After the upload, also a failed one, it fetches them once more and
deletes a replaced object. It retries that step until it succeeds; the cached copy stays until then, so the erasure waits for the node.

**Cost.** Two requests to the controller for each object that the store lacks. A process that is paused within one upload for a whole purge, and is
killed before the deletion, left that object behind [until a later fix](purge-misses-upload-of-killed-node.md).

**Test.** `UnusedCachesTest.leavesNoObjectOfASegmentThatIsReplacedMeanwhile`.
