# A write that needed over 4 s to reach the log never committed

**Found by** the independent tester of the core. At 25 Mbit/s, a write of 15 MB with `timeout_ms` 30000 got `commit_unknown`, and left two
void copies in the log.

**Cause.** Every batch had a commit deadline 4 s after its creation. The broker's call and the leader's proposal each ended after 5 s.

**Fix.** The commit window is 4 s for each started MiB of the batch's largest record, times the number of the attempt. It exceeds 4 s only
as far as it ends 1 s before the record's timeout. The call and the proposal last 1 s longer than the window. The deadline is still fixed
before the first byte is sent, so the proof that a copy is void is unchanged. A window is at most half of the deduplication window, so
it cannot expire a live batch of another writer.

**Cost.** If a whole shard fails while it has a write of over 1 MiB, that write moves to another shard later than before, or gets
`commit_unknown`. A leader change needs no deadline, and costs no more. With the default `timeout_ms`, the window is unchanged.

**Test.** `SlowLinkTest.largeRecordCommits`.
