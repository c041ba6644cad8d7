# One touch of the cached files refused many later searches

**Found by** the independent tester of the broker and import fixes. With 32 partitions, 7 of 30 searches got `unavailable` 10 s
after the files got new modification times.

**Cause.** A read threw at the first changed file, so each file failed a read of its own.

**Fix.** `BlockVerifier.checkUnmodifiedSince` observes the times of all open files before it throws. That costs one `stat` per open
file in each refused read. On each reader, the first read after a touch still fails, as do those that start within 20 ms of it.

**Test.** `OpenFileDamageTest.oneRefusalObservesTheModificationTimesOfAllOpenFiles`.
