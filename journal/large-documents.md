# Large documents on small heaps

## Problem

`cluster up` gives a reader as little as 448 MiB of heap and the indexer 768 MiB, and a write may have 16 MiB. I sent requests
at those limits to a cluster with one reader a lane and a 448 MiB heap in every process. Each case ran once, on one partition.

| Input | Before | After |
|---|---|---|
| A get of 32 small documents, then 300 of 1 MiB | The keyword reader died | 400, naming the 64 MiB response limit |
| Four writes of 15 MiB in which every token is new (2 million a write) | Keyword reader and indexer: `OutOfMemoryError` | The reader applies them. The indexer still fails at 448 MiB; a cluster with 768 MiB heaps flushes them |
| 300 documents of 1 MiB from a 5,000-word vocabulary | Works | Works |
| 15 MB attribute values; 1 million distinct attribute names; 3 million array elements; text that NFKC expands | Not run | Works |
| Two writes of 15 MiB of random Han characters (about 5 million distinct pairs a write) | Not run | **Keyword reader and indexer: `OutOfMemoryError`** |

## Fetches

The broker sized each batch from the mean of the documents so far, which says nothing about the next one. Now the reader, which
knows the sizes, stops at `max_bytes` and reports how many ids it left. The limit starts at 128 KiB and grows to 2 MiB with the
memory that the request has reserved. When several readers stop at different ids, the broker keeps the common prefix. That
discards some documents, but needs no reordering buffer.

## Heads

A head was bounded by its text, 4 MiB, but its heap depends on its distinct terms: about 96 bytes each, by adding up its arrays.
A reader kept up to eight frozen heads, and a flush kept all of its heads. Now a head estimates its heap:

- A reader seals on the applying thread once a partition's heads reach 24 MiB, which also slows the writers.
- A flush spills its heads to temporary runs at a twelfth of the heap, and merges those.

## Large requests

Sources cover disjoint timestamp ranges, so a reader's head takes only whole requests, and the random Han case did not fit. The
keys of one request are distinct, though, so a *flush* may split it anywhere. A reader now passes a request of more than 1 MiB
through the flush's code, which spills as often as it must, and publishes the result as one run. The keyword index also ends a
block at a number of terms.

With a 448 MiB heap in every process, two writes of 15 MiB of random Han characters were searchable after 6.3 and 3.5 s on one
partition, and after 6.8 and 3.0 s on eight. One patch of all 30 documents took 11.8 and 6.7 s. The indexer flushed and merged
them. That is one run on a busy shared machine.

[collection-backlogs.md](collection-backlogs.md) moves that work to the background, because the other collections
share the reader's log subscription.
