# `bulk-load` could mix two versions of a file

**Found by** the independent tester of the clients (`bulk_load_mixes_replaced_file`). A JSON file that was replaced during the load gave some ranges from each version, and the load succeeded.

**Cause.** Each range of 8 MiB opens the file by its name.

**Fix.** After its last row, a worker compares the size, modification time and inode of each file with those at its start, and ends the load if one differs.
One shared descriptor would have covered a replacement, but not a file that is rewritten in place.

**Cost.** A file that grows or is deleted while the worker reads fails the load.

**Test.** `FileInputTest.refusesAFileThatIsReplacedBetweenItsRanges` failed without the fix.
