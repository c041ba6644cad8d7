# A pause of a whole log shard delays writes, and can stall readers (open)

**Found by** the [failure runs](three-failures.md). The batch that meets a paused shard takes about 4 s. If the pause begins after the shard
has reported a position and before it has pushed those entries, every reader waits until one member runs again.

**Cause.** A batch may move to another shard only once its first copy is void, which its commit deadline proves. A reader cannot
skip a sequenced entry, and only the shard's members have it.

**Not fixed, and not attempted.** A shorter deadline would void batches during ordinary failovers, so the writes need a way to revoke
a batch in a cut. The readers need each entry to have a copy outside its shard before it is sequenced. Both change the commit protocol.
No write is lost and no answer is wrong meanwhile.

**Test.** `LogWriterTest.pauseOfAWholeShardDelaysNoWriteByTwoSeconds` is expected to fail. It shows the delay of the writes.
