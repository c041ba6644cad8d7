# `recover` omitted documents after an accepted loss

**Found.** The independent tester of the operator's tools got 978 of 2,000 documents with exit status 0, after accepting the loss
of a history segment.

**Cause.** `recover` ignored the partition's GC horizon.

**Fix.** See [the main entry](recover-after-repair-omits-documents.md). The output also names the partitions in which
`accept-loss` removed documents.

**Test.** `RecoveryPointTest.noPartitionIsReadAtASnapshotThatAnAcceptedLossHasEnded`.
