# A leader's damaged snapshot crashed its receiver

**Found by** the independent tester of the log. With one flipped bit in the running leader's snapshot, a node with an empty directory exited at
every start.

**Cause.** Ratis computes its digest from the bytes that it sends, and our own checksum was first read after the file was published.

**Fix.** The leader verifies the file before it sends it, and [steps down](k25-damaged-leader-segment.md) if it is damaged. The receiver
verifies it again before the publication, and refuses it otherwise.

**Test.** `DamagedFileTest.emptyMemberRebuildsDespiteADamagedSnapshotOfTheRunningLeader`.

**Cost.** Each side reads a transferred snapshot once more.
