# A symbolic link in a reader's directory blocked every purge

**Found by** an independent tester, as a lead.

**Symptom.** With `keyword-reader` linked to another disk, `purge` waited for that reader forever. On a node that had lost the role, the cache behind the link was never deleted.

**Cause.** Both directory walks took the link for a file.

**Fix.** They follow links, at no cost.

**Tests.** `CacheErasureTrackerTest`, `UnusedCachesTest.deletesACacheBehindASymbolicLink`.
