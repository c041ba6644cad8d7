# An empty or missing Raft file stopped a start

**Found by** the independent tester of the log. An open segment of 0 bytes ended one start with a `NullPointerException`, and a
missing `raft-meta` ended every start with `NOT_FORMATTED`.

**Cause.** `LogSegmentPath.matchLogSegment` of Ratis deletes an empty open segment and returns null. A missing `raft-meta` raises an
exception that `StorageRepair.isCorruption` did not accept.

**Fix.** `StoredSegment` parses the names itself and treats an empty file as a segment without entries. A directory without
`raft-meta` was moved aside as corrupt, and now [keeps its log](full-disk-empties-raft-meta.md).
`StorageRepair` also creates a missing snapshot directory, and `LogRepair` renames a closed
segment that a crash left shorter than its name.

**Tests.** `DamagedFileTest.memberStartsWithoutAFile` and `memberStartsWithAnEmptyOpenSegment`. There is no cost.
