# A replay held the whole log on the heap

**Found by** the independent tester of the log. After an import larger than the heap, a restarted log node ended with
`OutOfMemoryError`, sometimes at every start.

**Cause.** We relied on the limit of two cached segments. Ratis evicts a segment only up to `safeCacheEvictIndex`, which a start sets to
the snapshot's index, and a shard's snapshot is `log_retention` behind. A second path has the same effect during an import: a
follower keeps each received entry on the heap until it is applied, and it accepted entries at full speed during the replay.

**Fix.** `RatisInternals.allowCacheEviction` raises that index to the end of the closed segments. It uses reflection: the public calls that
raise it either need a new entry in the log or move the commit index. `ApplyBacklog` makes a follower postpone entries while 16 MiB
wait behind committed entries that it has not applied. A member also reports itself live only after its replay, so that `wait-healthy`
does not pass before it.

**Failed attempt.** We first removed the command from the transaction context that Ratis keeps, and read it from the log when applying it.
The heap stayed at 561 MB, because the supplier that creates the context holds the entry too.

**Tests.** `MemberStartTest.unappliedEntriesAndAReplayDoNotFillTheHeap` and `memberIsNotLiveBeforeItsReplayEnds`.

**Cost.** A follower catches up after its replay, not during it.
