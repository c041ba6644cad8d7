# A paused or slow log shard held writes for 4 s, and can still stall readers

**Found by** the [failure runs](../three-failures.md).

## Writes: fixed

**Cause.** A batch may move to another shard only once its first copy is void, and only its commit deadline proved that. A shorter
deadline would void batches in every failover, and on every slow link.

**Fix.** If a cut that arrives 1 s after a batch was sent still lacks it, and another shard responds, the broker commits a revocation
in the controller. Every later range of that shard lists the batch's deadline until it has passed, and a batch with a listed deadline is
void. The broker then sends the records to the other shard.

**Why a write still commits at most once.** A revocation only lowers the batch's deadline to the revocation's own cut. The broker needs the
same proof as before that no earlier range holds the batch. Consumers and writers read the revocation from the range itself, so they
agree even if its reply is lost, or if it commits after the broker has given up. A batch is named by shard and deadline, which consumers
already receive; another broker's batch with the same pair is void too, and that broker sends it again.

Only a record's first copy is revoked, and the delay grows by 4 s for each MiB. Otherwise no write would commit while all shards, or
the broker's link, are slow.

**Cost.** One controller command for a stalled batch. If all shards take over 1 s, a write can take 1 s longer. If the shard sequenced
another batch in the same moment and no member answers a probe, nothing proves the batch absent, and its writes wait as before.

**Tests.** `LogWriterTest.pauseOfAWholeShardDelaysNoWriteByTwoSeconds`, `revokedBatchThatIsSequencedBeforeItsDeadlineCommitsOnce` and the
random faults; `RemoteLogClientTest` for consumers; `BatchRevocationTest` for the controller.

## Readers: open

If every member that has applied an entry stops after the shard has reported it and before a reader has received it, that reader waits until
one runs again. That takes a majority of the shard. The write may be acknowledged by then, so a snapshot without it would break P4 or W1:
the reader must wait, and reads are refused after 2 s.

The only fix is to sequence an entry after it has a copy outside its shard. I rejected both ways to get one. Waiting for the readers
makes every write depend on the slowest reader, which is the first scale failure. Writing each batch to two shards doubles the log's cost,
and gains nothing where the shards share three machines, as they do by default.

**Why no protocol avoids it.** Let W be an acknowledged write, H the nodes that hold its content, and R a reader of its partition outside H. Such an R can
exist, because P8 requires writes to succeed while one reader is cut off. Now pause H, and send R's broker a search 2 s later. P4 requires a snapshot with W, and W1
requires W's content in it. But two runs that differ only in W's text look the same to every running node, so no answer is right in both. Only a refusal is left,
which P4 allows. Voiding W instead would break P1. More copies enlarge H and leave the argument as it is.

H includes a majority of the shard, so the pause of a minority costs one election at most. The argument covers only reads of W's collection. Today a reader's whole
subscription waits, with its other collections. Sparing those would need cuts that name collections and an applied timestamp for each of them in every delta and
flush; that was not built.

**Test.** `SlowLinkTest.subscriberPassesAShardThatStopsAfterItsReport` is expected to fail.
