# Verifying and repairing the object store

## Problem

Release 0.3.0 verified a segment only when a node opened it. On real processes, a bit flipped before an upload was committed, a
damaged object went unnoticed while three caches had good copies, and after restoring a 2 s old copy of the store, searches failed
for good although the log had every write.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| How to verify an upload | Read it back against the CRC that the writer computed. It adds one GET to the two or more that readers make. | A transport checksum covers only the bytes after they were read from the local file, and a directory store has none. |
| How to find damage | A listing every 30 s, and a slow full read | The full read alone takes 36 hours for 1 TiB at 8 MiB/s, and the log keeps 10 minutes. |
| Where to record it | In the manifest, which reaches the nodes that have copies, survives restarts and can hold the log | Heartbeats are not replicated, so they cannot stop a deterministic truncation. |
| How a cache repairs | Its node uploads the file. Readers need write access. | An RPC from reader to indexer is a second transfer protocol, and needs a running indexer. |
| What a rebuild writes | A new segment, committed as a merge | The same bytes cannot be reproduced: they depend on the merge order and the GC horizon of that time. |
| What to do with a lost `rows` file | The operator chooses between deleting and keeping the older documents. | As a default, keeping revives deleted documents, and deleting can discard a partition for one small segment. |

### A restored copy needs more than the log

Replaying the missing segments' ranges works only in a young cluster. In an old one, the missing segment is often a merge that reaches
back to timestamp 0, and the copy has its inputs, which the controller had forgotten and garbage collection would delete. So the
controller keeps each merge's inputs for as long as the log, and garbage collection waits for the first listing. Putting the range
into the object's name needs no state, but has no checksum, and cannot tell an idle gap between two segments from a missing one.

Two more rules keep that log. It stops aging a minute after flushes stop, or a restore that takes an hour would find it gone. And
damage freezes truncation, for at most an hour if the segment is lost, so that one partition cannot fill the log's disks.

### History segments

The versions of a range are spread over an ordinary segment and history segments, and merges of history segments mix ranges. A
rebuild from the log replaces everything that overlaps, transitively, and is exact. A rebuild from merge inputs cannot know which
ended versions they have, so it drops the overlapping history and raises a horizon of that partition alone. Raising the cluster's
horizon would have ended every pin and cursor.

### Client versions after a loss

Tombstones over the older documents would be cheaper than rewriting their segments, but would leave their client versions, so the
cluster would ignore the import that restores them. For the same reason, a document that loses its text loses its version too.

## Results

On real processes, on a busy 32-core machine:

| Experiment | Result |
|---|---|
| `verify` for 70 s while about 150 objects were flipped, truncated, swapped or deleted, half of them with every cached copy, and readers were wiped | No violation. 126 were detected; 70 uploads from caches and 44 rebuilds from the log. None remained damaged. |
| 200 partitions, 77,000 documents, a truncated log, every cache wiped, and a copy from before 40,000 upserts, 3,000 deletes and 3,000 patches | The same hits, scores and facets 11 s after the nodes started: 200 segments from merge inputs and the log, and 43 from the log alone |

Nothing was run at terabytes.

## Not done

- A reader that lacks a lost segment refuses the whole partition, also for collections that are not in it. Serving those needs a
  replica that is loaded in part, which placement would take for a full one, and then release the node with the last copy.
- A flush of patches verifies older files above 8 MiB only when it opens them and in each scrub pass. Checksums for each block would
  close that gap, and the same one on readers.
