# One changed byte in a reader's cache destroyed the store's object

**Found by** the developers as a stated limit, and reproduced by the independent tester of backups (`n5_hard_link_shares_damage`). With under half of
`min_free_disk_mib` free on a disk that readers shared with the store, all copies of a `rows` file were one file, and its damage lost 500 documents.

**Cause.** On such a disk, every download was a hard link.

**Fix.** A reader links only `keyword` and `vec`, which a repair builds again. It copies `rows` and `text`, down to the reserved quarter of the minimum,
and refuses the download below that. The indexer still links its temporary files; the readers' copies are independent of those.
Holding the log while a file is linked would not help: a restarted reader links objects whose writes left the log long ago.

**Cost.** Availability on a nearly full shared disk. Between a half and a quarter of the minimum, these copies take space that flushes could use; an
[earlier attempt](k8-linked-cache-copy.md) that copied all four files doubled the time of a flush. Below a quarter, a reader installs no new
manifest, and one with an empty cache does not serve, as with any other store.

**Tests.** `LocalObjectStoreTest.aCopyThatFitsAboveTheReserveOutlastsDamageToItsObject` and `refusesToLinkAFileThatNoRepairCanDerive`. They replace
an expected failure, which asked for a second copy on a disk without a free byte.
