# A paused shard makes the reads of other collections stale

**Status: open.** No fix was built.

**Found by** the independent tester of the log (`n36_paused_shard_stalls_other_collections`). All members of one shard were paused while a reader lacked their entries. Searches of a collection
without writes got `too_stale`.

**Cause.** A reader applies the cuts in order for all collections of a partition. [Refusing the reads of the written collection](k42-paused-shard.md) is unavoidable; refusing the others is not.

**Options.**

| Design | Assessment |
|---|---|
| Answer at the reader's timestamp W if the collection has no later record | The content is right, but `snapshot_ts` would lack other collections' acknowledged writes, which weakens P4 for a program that passes it on. |
| Readers pass a missing range for the collections that it lacks | Needs collections in every cut, and an applied timestamp for each collection in every delta and flush. |
| The broker reads at W, and names the fresh timestamp T, once the controller confirms that the collection has no record in (W, T] | The smallest. `CollectionWriteRanges` has that knowledge. Each read, cursor and explicit snapshot would need two timestamps, and the requests must be shared, or a slow partition would put the controller on every query's path. It helps only until W leaves `snapshot_retention`. |

**Test.** `SlowLinkTest.subscriberPassesAShardThatStopsAfterItsReport` is expected to fail. It used to accept any failure of the subscription, and now accepts only its stall. It shows the subscription's
wait; the script shows the other collection.
