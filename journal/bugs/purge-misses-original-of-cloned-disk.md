# A purge missed the original of a cloned disk

**Found by** reading the code, and reproduced in module tests. A node that started on a block-level clone ended the record of the stopped node on the original
disk. A purge then did not wait for that disk, unless the placement had recorded its node under a name that no running node had.

**Cause.** The id of a data directory was a random file and its inode number. A clone has both.

**Fix.** The id includes the device number, and ends a record only on the record's own host. On another host, a moved disk and a clone look the same, so the
purge waits for the operator's `drain`.

**Cost.** A node that keeps its disk but gets another host name, or another port and device number, blocks purges until `drain NAME@ADDRESS`.

**What remains.** A clone that takes the original's device number on its host, or its name and address, is a replaced disk. The cluster cannot see the old one.

**Tests.** `DirectoryIdTest`, which needs root, and `ErasuresTest.purgeWaitsForTheOriginalOfADiskThatMayHaveBeenClonedToAnotherHost`.
