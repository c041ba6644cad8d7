# Searches got `internal` after an open file was truncated

**Found by** the independent tester of the core: 40 of 40 searches got status 500 until the next scrub pass.

**Cause.** A read beyond the end of a mapped file throws `InternalError`. The reader reported it as a bug, and kept the replica.

**Fix.** [Block verification](k13-open-file-damage.md) treats that error as damage. If another read gets it first, such as a prefetch, the reader answers
`unavailable` and tests the last block of each open file. Either way, it reloads the partition.

**Test.** `DamagedMappingTest.refusesAQueryOfATruncatedFileAsUnavailable`. **Cost.** None beyond the main entry's.
