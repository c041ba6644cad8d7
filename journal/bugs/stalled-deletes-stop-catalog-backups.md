# Hung deletions stopped the catalog backups

**Found by** the independent tester of the operator's tools. S3 answered no batch deletion for 60 s, and `recover` then restored 42 of 314 flushed documents.

**Cause.** One thread wrote the backups and ran all deletions and scans.

**Fix.** The backups have their own thread, which deletes nothing. The collector deletes expired backups, in the step `expired_catalog_backups`.
It also keeps the segments of a backup that is being uploaded, because both now run at once.

**Tests.** `GarbageCollectorTest.catalogBackupsFollowTheFlushesWhileDeletionsHang`, `CatalogBackupWriterTest`.

**Cost.** One thread. With a `snapshot_retention` of a few seconds, a replaced object can stay for one more pass, of at most 5 s.
