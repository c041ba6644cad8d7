# A purge missed the late upload of a node that was then killed

**Found by** the developer who fixed [the uploads of a cache's cleanup](cache-cleanup-uploads-purged-objects.md), and reproduced in the controller's test. A node is paused
in the upload of a cached object. A purge replaces the segment, the indexers scan the store, and only that node remains. It completes the upload, and is killed before it
deletes the object again. After its restart it cleans its cache, and the purge completes with the object in the store.

**Cause.** The indexers' scan and the cleanup of the caches had no order, although a cache is a source of uploads.

**Fix.** Once nothing else blocks a purge, the controller records a `final_scan_ts`, and every indexer scans the store after it. No node has a replaced file by then.
A scheduled erasure does not wait for absent nodes, so the next one deletes their late uploads.

**Cost.** One more listing of the store by each indexer for each purge, after the tasks that it is running then.

**Test.** `ErasuresTest.purgeWaitsForAScanOfTheStoreThatFollowsTheCleanupOfAllCaches`. No test on real processes forces this order.
