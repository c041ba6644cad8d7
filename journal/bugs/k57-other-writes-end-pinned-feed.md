# Other collections' writes can end a pin's change feed (K57, fixed in part)

**Found by** the developers of 0.4.0. Once all collections together have written `max_pinned_log_mib` beyond `log_retention`, a pin stops holding changes.
Its feed then got `snapshot_expired`, also for a collection that had no write. No answer is wrong, and the pinned snapshot stays readable.

**Cause.** The feed is read from the log. All collections share its entries, and Raft can remove only a prefix. Keeping one collection's changes therefore keeps everybody's.

## An idle collection: fixed

Shards report the collections of their entries. For each live collection, the controller keeps up to four ranges of timestamps that contain all its records. If a
pin covers `after_ts`, the feed skips to the collection's next range, and so passes a truncated part of the log in which it has nothing.

Every approximation causes a refusal, never an omission. Ranges are only ever merged. A report that names no collections or does not cover its cut counts for
all collections, and so does the history before a snapshot that has no ranges. The checks for drops, accepted losses and restores still use the caller's `after_ts`.

**Cost.** One map entry for each collection in a shard report, and four ranges for each collection in the controller. An expired feed request makes one more call.

**Tests.** `ErasureTest.pinnedFeedPassesTheTruncatedWritesOfAnotherCollection` and `CollectionWriteRangesTest`.

## A collection with writes, and the pin's renewal: open

A pin names no collection, so `hold_changes` promises the changes of all of them. Past the limit, the cluster must either keep more than the limit or stop making that
promise. No fix is therefore possible for the flag and the renewal without pins that name their collection, which is a feature.

| Option, not built | Objection |
|---|---|
| A pin names its collection, and only that one's bytes count | The other collections' bytes stay too, without a bound. One read key could fill the log's disks and stop all writes. |
| End a pin only when a log disk is low | Other collections' writes still end it. The controller also keeps every retained cut on its heap. |
| Derive the changes from segments | Segments have neither patches as sent nor operations that did not apply, and the feed promises both. |
| Copy a pinned collection's records to the object store before the log is truncated | The complete fix. It needs such pins, a new kind of object with garbage collection, erasure and repair, and a path from brokers to the store. |

**Why no rule of the controller can do it.** Let the pinned collection have one record after the pin, and let others write more than any limit after that. While that record is only in the log, either the
log exceeds the limit, or the record is gone. So the last option is the only one, and its copy would be one more location of deleted text for every purge to cover. It was not attempted. The feed fails with an error, and loses no data.

**Test.** `ErasuresTest.pinOutlastsTheWritesOfOtherCollections`, an expected failure.
