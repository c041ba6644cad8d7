# Other collections' writes can end a pin's change feed (open: K57)

**Found by** the developers of 0.4.0. Once all collections together have written `max_pinned_log_mib` beyond `log_retention`, a pin stops holding changes.
Its feed then gets `snapshot_expired`, also for a collection that had no write. No answer is wrong, and the pinned snapshot stays readable.

**Cause.** The feed is read from the log. All collections share its entries, and Raft can remove only a prefix. Keeping one collection's changes therefore keeps everybody's.

**Options,** all rejected by reasoning and not built:

| Option | Objection |
|---|---|
| A pin names its collection, and only that one's bytes count | The other collections' bytes stay too, without a bound. One read key could fill the log's disks and stop all writes. |
| End a pin only when a log disk is low | Other collections' writes still end it. The controller also keeps every retained cut on its heap. |
| Let the feed skip a truncated range in which its collection had no write | Helps only an idle collection. The controller does not know a record's collection, and a mistake would silently omit changes. |
| Derive the changes from segments | Segments have neither patches as sent nor operations that did not apply, and the feed promises both. |
| Copy a pinned collection's records to the object store before the log is truncated | The real fix. It needs pins that name collections, a new kind of object with garbage collection, erasure and repair, and a path from brokers to the store. |

**Test.** `ErasuresTest.pinOutlastsTheWritesOfOtherCollections`, an expected failure.
