# `recover` printed an old timestamp for an idle cluster

**Found.** The independent tester of the operator's tools lost the controllers after 30 s without writes, and was told to send
those 30 s again.

**Cause.** A catalog backup in which only `flushed_ts` had advanced was skipped for five minutes.

**Fix.** Any change of a manifest is written.

**Test.** `CatalogBackupWriterTest.theBackupOfAnIdleClusterFollowsEachFlush`.

**Cost.** An idle cluster writes a backup up to every 5 s, or every `flush_interval` if that is shorter, as a busy one does: one
PUT, one LIST and one DELETE.
