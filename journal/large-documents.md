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

## What remains

A write request is never split between heads, so one request's terms must fit: about 100 bytes for each distinct token, and
as much again while it is sealed. The random Han case exceeds that, and a restarted reader replays the same write; it needs a
larger heap. Splitting a request would break the invariant that sources cover disjoint timestamp ranges. An off-heap head
dictionary would remove the limit.
