# Multi-version segments

## Problem

A reader must answer at any timestamp in the retention window, exactly, while flushes and merges replace its files. The
usual design keeps each superseded manifest with its delete bitmaps and deltas. A reader then holds many layouts at once, a
manifest has to be staged and activated on all replicas, and a merge must rebase deletes that arrived while it ran. I did
not build that design; these three mechanisms are the reason.

## Choice

A segment keeps every version that a snapshot at or above the GC horizon can see, and a row ends at the next operation on
its key. The newest manifest and the delta then serve every readable timestamp. A flush reads older segments only for
[patches and versions](conditional-writes.md), and a merge reads only its inputs. The price is 16 bytes of native memory a row on each reader, and one hash lookup for each newer
key when a segment opens.

Retained versions would slow fresh queries: five minutes of 500 edits a second is more rows than a 125,000-document
partition has. A merge therefore moves them to a history segment, which fresh queries skip.

## A run that straddles `flushed_ts`

The indexer flushes at timestamps that have nothing to do with a reader's run boundaries.

| Option | Result |
|---|---|
| Rewrite the run without the flushed rows | Rejected on paper: draining a large backlog rewrites the largest run at every flush. |
| Hide the flushed rows, and keep each key's first and last operation | My first plan, and wrong. Take an upsert below `flushed_ts`, then a delete and another upsert above it. Once the horizon passes the delete, a merge discards the only record of its timestamp, and the new segment's row stays visible until the second upsert. |
| Hide the flushed rows, and keep every operation timestamp in runs | Chosen. It costs 8 bytes an operation, on the reader's disk only. |

A hidden row ends at its own commit timestamp, so the lanes' statistics need no special case.

## Attributes

One dictionary for each segment needs either a heap that grows with the distinct values or a second merge algorithm.
Blocks of 32,768 rows need neither, and keep postings and ordinals in 16 bits. Each merge indexes the attributes again.
Reading their wire format directly, instead of parsing messages, and mapping the new rows file in a confined arena took a
merge of the rows and text files from 4.9 to 3.8 µs a row. I did not separate the two changes.

A filter always becomes a whole bitmap; there is no path that tests one row of a segment. That is cheap at 125,000 rows, but
an uncached filter on 9M rows costs milliseconds, whatever its selectivity. Evaluating only the blocks that a lane visits is
the next thing to try there.

## Merge policy

A segment is merged with all newer ones once it is no more than twice their size, or three times for the oldest, which
bounds its garbage at a third. `MergePolicyTest` checks that 6,000 flushes of 2,500 rows never leave more than 9 segments and
rewrite a row fewer than 16 times on average. A fixed cap on the count was rejected on paper: in a large partition it rewrites
a middle-sized segment at every flush. 

At first the policy saw only row and key counts, so a dropped collection's rows stayed until new writes caused a merge. The
manifest now lists the collections of 16 evenly spaced rows of each segment, and a segment is rewritten by itself once two
of them are dropped. Exact counts would put every collection of every segment into the controller's state. The output has
no dropped row, so the rule cannot loop.

## Measurements

`PartitionBenchmark segment`, in the index module's tests: 50 tokens and 4 attributes a document. Thread CPU time on a shared
32-core AMD EPYC with a load average of 40 to 100, one run each, JIT compilation included in flush and merge. Repeated figures
differed by up to 45%.

| Rows and text files only | 1M rows | 9M rows, 256 MiB heap |
|---|---|---|
| Flush, µs a row | 11.5 | 9.6 |
| Merge, µs a row | 3.8 | 5.4 |
| Verify and open, µs a row | 0.17 | 0.15 |
| Fetch one document, µs | 2.9 | 4.5 |
| Visibility test of a live row, ns | 0.8 | 0.9 |
| Uncached range filter at 0.1%, 5% and 50%, ms | 0.26, 0.36, 0.27 | 3.2, 4.3, 6.5 |
| Rows file; text file | 181 MB; 262 MB | 1.6 GB; 2.4 GB |

On 125,000 rows the same filters took 24 to 33 µs.

## Verification

`PartitionSimulationTest` interleaves writes, seals, flushes, merges, installs, restarts, horizons and dropped collections,
and compares open snapshots with a replay of the log. It passed 400 seeds. Three planted bugs were each caught by the default 24:
keeping only the first operation in runs (24 failed), not hiding flushed rows (24), and not ending rows when a manifest
overtakes the reader (19).
