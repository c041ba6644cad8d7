# Migrating the segments of release 0.3.0

## Problem

All four segment files changed their format, and the product keeps one search path. An upgraded cluster must still serve every
retained snapshot, also when indexing is paused or a node crashes during the upgrade.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| An offline command | No code in the servers | It must edit the controllers' replicated manifests, and needs its own recovery, verification and garbage collection. |
| Each reader converts when it loads, and the indexer too | No indexer is needed to serve, and readers have more cores | Five conversions of each segment. The local files have no checksum in a manifest, so scrubbing, repair and erasure each need a second case. |
| The indexer replaces each segment as a merge does, and readers wait | Commit, crash recovery, verification and deletion already exist | A partition is unavailable until it is migrated, and the indexers' cores bound the outage. |

The upgrade stops all nodes anyway. The old text file has the client vectors as they were sent, so the migration reads only the rows
and text files, and takes each collection's analyzer and dimensions from the catalog.

The repair of a damaged index file already decoded a segment into mutations. Both now share `SegmentWriter.rebuildSegment`. The former
decoder held all versions of a key on the heap and could not write a history segment; this one streams, and can.

A reader's old runs are not converted. The log has everything above `flushed_ts`, so the reader replays it.

## Results

| Check | Result |
|---|---|
| 1M generated documents in two segments, 8-core VM, one run | Served 64 s after the start. The indexer used 71 CPU-seconds, including its JIT compiler. |
| 300,000 documents with patches and unflushed deletes, indexing paused, the indexer killed 2 s into the migration | The same hits, documents and next cursor page as 0.3.0, at two snapshots. None of the 28 old objects remained 75 s later. `verify` then found no violation. |
| `MigrationTest`, on files that 0.3.0 wrote | Failed uploads and a restart; missing index files; a store restored from before the migration; a lost text file |

The second check first failed for another reason: a keyword cursor of 0.3.0 was refused, because its digest covered the lane weights,
whose default had changed. Only a hybrid search's digest covers them now.

No segment above 505,000 rows was migrated. One segment is migrated by one thread.
