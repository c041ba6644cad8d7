# Document frequencies without term vectors

## Problem

BM25 needs each term's exact `df` at the snapshot. The previous lane subtracted each ended row through its term vector, into a heap array with a
counter for every term. [The new layout](length-order.md) has no term vectors, and that array grew with the vocabulary.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Tokenize each ended row's stored text, and look up its terms | We estimated 6 µs a generated row and 17 a real one, on each replica and again after each merge that retains the row. That is 30 and 85 µs a query at two changes, five times that at ten, and 30 s to open 15M rows of which a third have ended | Not built |
| Intersect a term's postings with a bitmap of the ended rows, for each query | 0.75 ns a posting in the cache | Chosen for terms of under 1 KB |
| Keep a term's count with its position in the end log, and look up only the rows since | About 256 bytes of intersection for each row (tuned; 96 was no better) | Chosen for the others, when it is cheaper than counting again |

An ended row now costs one bit, and a collection without queries costs nothing. A cached count names its position in the log, so it is never
invalidated and also serves older snapshots. The bitmap is copied on write for each range, so queries read it without a lock. The heap is one bit a row
for each live snapshot's changed ranges, and at most 16 bytes for each frequent term.

[keyword-lane.md](keyword-lane.md) rejected this without building it, because of mid-frequency terms. They are indeed the cost. With the counting
disabled, in the harness of [length-order.md](length-order.md) on a busy machine (µs a query, one run, with caches warmed by only a few thousand queries):

| | With counting | Without |
|---|--:|--:|
| `whole-corpus`, 1M | 405 | 363 |
| `real-text`, 1M | 956 | 863 |
| 15M with a floor | 807 | 689 |

At 1M that equals our estimate for tokenizing at two changes a query. It cannot exceed one intersection for each term, whatever the write rate; ten changes a
query were not measured. At 15M, where a replica has 50 queries for each change, tokenizing would be cheaper. Counting is 6% of the search there in `benchmarks/partition`.

## Old snapshots

A first page at a snapshot of a minute ago needs the rows that were hidden then. Each segment block keeps the set of the last such snapshot, and tests
only the rows that ended or were committed between the two. It finds the latter in a list grouped by commit time, built on first use in native memory.

| A snapshot that trails by 60,000 writes, 1M documents, busy machine | µs a query |
|---|--:|
| The previous lane | 3,352 |
| Deriving each set from the latest one | 2,111 |
| **From the last old one** | 497 |

Snapshots that are scattered in time gain nothing from it. If over one row in 8 differs, every row is tested instead.
