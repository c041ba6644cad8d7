# Prefetched log pages exhausted a consumer's memory

**Found by** the independent tester of the core. A reader with 448 MiB and an indexer with 768 MiB exited with `OutOfMemoryError` at every
start while they replayed 70 writes of 15 MB from 8 shards.

**Cause.** Each shard's stream held up to 8 unread pages of any size, and gRPC buffered another 8 MiB behind them. A page could also end with
a large entry of a later cut, which the shard's reader then held.

**Fix.**

- A member sends an entry above 2 MiB only as the first entry of a stream, and otherwise ends the stream before it. A consumer opens a stream
  only when it needs the next entry, so it holds one such entry at a time.
- `PrefetchBudget` counts the unread pages of all streams of a process, and the flow control window of each stream that requests no more. Above
  an eighth of the heap size, a stream that holds more than 256 KiB keeps the page that has just arrived, and ends.

No stream waits for memory and each delivers at least one page, so shards cannot deadlock. Beyond the budget, a subscription can still hold
two ordinary pages of each shard: the one that it is merging, and the one that ended the stream.

**Tests.** `PrefetchTest`.

**Cost.** A write above 2 MiB is no longer pushed ahead of its cut, so consumers apply it later by one round trip and its transfer time.
While the budget is exhausted, a replay opens a stream for each page.
