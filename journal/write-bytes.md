# Bytes and CPU time for each change

## Problem

At 50,000 changes/s on 200 partitions, the object store was the busiest role. An import should also take 1.5 times less CPU than in 0.3.0.

## Bytes

One thread replays 550,000 changes on a partition of 500,000 documents, with the real writers and merge policy but no store. It flushes every 2,500
changes, which is 10 s at 250 a second, and retains 30 flushes. The variants ran side by side on an 8-core VM, before the vector lane's rewrite.

| Generated workload | Bytes written a change | Objects a flush | µs a change, three runs |
|---|---:|---:|---|
| 0.3.0 | 8,167 | 7.3 | 58, 54, 65 |
| New keyword, rows and text files | 4,001 | 7.3 | 72, 71, 80 |
| And a flush includes the small merge that it would trigger | 3,625 | 4.8 | 69, 65, 76 |

A keyword reader's files fell from 7,617 to 3,118 bytes a change, and a vector reader's from 2,189 to 1,096. With two replicas a lane, the
store then moves 12.1 kB a change instead of 27.8 (calculated). The writers' CPU time rose by a fifth; [LZ4](stored-compression.md) takes more than that.

A merging flush has no object for its own range. Its merge record therefore names that range of the log, or a repair would rebuild the
segment from the older inputs alone and lose the flush.

### The merge policy stays

A simulation of sizes only, with 2,400 rows a flush. Each cell is the number of times that a row is written, and the mean segment count.

| Size ratio; that of the oldest segment | 500,000 rows | 15M rows |
|---|---|---|
| 2; 3, without merging flushes | 8.7, 3.2 | 12.9, 4.9 |
| **2; 3** | 8.0, 3.2 | 12.2, 4.9 |
| 1; 3 | 6.8, 3.9 | 9.4, 6.5 |
| 1; 2 | 5.7, 4.2 | 8.1, 6.6 |

A third fewer bytes would give every query a third more segments. No 15M partition was replayed.

## Verification

Reading each upload back added its bytes again, and four GETs a segment. For S3, the writer's CRC is now checked in the pass that computes
`Content-MD5`, which the server verifies. An object is read back only if its ETag does not repeat that digest. This still finds damage on the indexer's
disk and in transit before the commit. A store that damages an object after verifying it is now found just after the commit, by the readers'
downloads. The saving is counted in a test, and was not timed.

An earlier sample showed 80% more indexer CPU than 0.3.0 on `tenants`, and blamed verification. In a profile, the read-back was 1.4% of the indexer and
the scrub 8%, which read 8 KiB a system call and slept every 128 KiB. It now reads 128 KiB and sleeps every 2 MiB; that was not timed by itself. With
300,000 documents and 1,000 changes/s, two pairs of 70 s runs side by side gave 12.2 and 11.5 CPU-seconds for 0.3.0, and 14.9 and 12.7 now. In a
profile of that load, the scrub is under 2% and the JIT compiler 42%.

## Import: missed

`import --partitions 2` of 1M generated documents into a fresh default cluster, until 15 s after the last flush. The figures are CPU-seconds
on an 8-core VM, with the versions in turn, at commit `a3517cfa`. The host was faster in the first run: the importer took 17 s there and about 24 s in the others.

| | All nodes, three runs | Third run: keyword readers | Vector readers | Indexer | Log | Brokers |
|---|---|---:|---:|---:|---:|---:|
| 0.3.0 | 231, 334, 325 | 106 | 75 | 62 | 53 | 29 |
| Now | 390, 361, 351 | 111 | 90 | 67 | 54 | 29 |

That is 8% more in the last two pairs, not 1.5 times less. In a profile of 307 s, taken on one node of each role, the JIT compilers have about 78 s,
the five copies of tokenizing and encoding 45, the readers' runs 45, the log 37, garbage collection 23 and the indexer's segments 16, of which LZ4 is 5.

| Option | Result |
|---|---|
| Fold and hash ASCII text in 8-byte words, and reuse the embedding's token set | Kept. Medians of four pairs: tokenizing 1.09 to 0.87 µs; `real-text` 7.1 to 6.4, and its embedding 9.7 to 9.0. The generated embedding was faster in three pairs of four. |
| Readers keep a bulk load's heads until the flush, and write no runs | Not built. It saves at most the runs' share, and needs an estimated 250 MB of heap a partition. |
| Readers do not index a bulk load, and wait for the indexer | Not built. A search during an import would not be fresh within 2 s. |
| Index on demand: a reader without searches appends only rows and keys, and the first search indexes them | Not built, and the one to try next. |

Indexing on demand keeps freshness if the indexer flushes before a partition has more rows than a search can index in 300 ms, about 60,000 on one
core. By the profile it would save about 100 s of the 307, which is just near the target, and smaller flushes add merges. Two risks are open. The
first search would run indexing code that is not compiled yet. And a saturated indexer falls behind that bound, so the readers would index anyway.

The other roles' profiles are flat. A broker's largest part is parsing writes, 4.3 of 23 s, of which attributes are 2.4. No method of a log node exceeds 6%.

## Patches: partly done

A patch copies its row's embedding, and its terms if the row is in a head. A segment has no term vectors any more, so a patch of its row tokenizes the text
again. Appending such a patch takes about 10 µs against 9 in 0.3.0, and 18 against 16 on `real-text`, with runs that differ by more than that.

Not indexing the text again needs attributes that are versioned apart from the row. Every filter, facet and sort would then follow a
redirect that depends on the snapshot. That was not built. An upsert with unchanged text is not detected, because a vector reader has no text to compare.
