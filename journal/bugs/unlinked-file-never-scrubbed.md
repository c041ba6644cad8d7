# The scrub skipped open files that were unlinked

**Found by** the independent tester of the core. A reader whose downloads failed served a damaged file for as long as they failed.

**Cause.** An installation deletes replaced files before it downloads, and they stay mapped. The scrub opened files by path, and ignored missing ones.

**Fix.** The scrub verifies the mappings against their [block checksums](k13-open-file-damage.md), as reads now do. It holds no reference, so it delays no deletion.

**Test.** `DamagedMappingTest.scrubsAnOpenFileThatIsUnlinked`. **Cost.** Scrubbed pages count in the reader's resident size while they are in the page cache.
