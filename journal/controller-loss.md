# The loss of all controllers

## Problem

Only the controllers knew the collections' names and which segments were current. Without them, an intact object store was unusable.

## Options

Only the last one was built.

| Option | Finding |
|---|---|
| Rebuild manifests from the segments' files | They have no collection names, and nothing tells a committed segment from a rejected or replaced one. |
| Store controller snapshots, and restart the same cluster from one | Fastest for a large cluster. But the log is normally on the same disks, and partitions flush at different times, so the result would hold half of some requests unless segments were rewritten. Surviving readers, log nodes and indexers would be ahead of the state, and attempt ids would be reused. |
| Replay surviving log shards after the backup | The order between shards, and which records missed their deadline, were in the lost cuts. A replay could commit a write that a client had seen fail. |
| **Store the catalog and manifests, and copy the documents into a new cluster** | Segments are multi-version, so reading them at the oldest flush gives an exact snapshot. It only reads the old store, and the new cluster id fences every survivor. It takes as long as an import. |

The indexer that collects garbage writes the backup, because it can keep the objects that the newest backup names. Blocking all
deletion after a failed backup was the first plan, but a full store would then never be collected.

## Controllers restored from a backup

Restoring all three disks from a backup emptied an intact store within 30 s, with the indexer restarted or left running. The cluster id
matched, the old state took every later segment for an orphan, and merges had deleted the earlier ones.

| Option | Finding |
|---|---|
| Detect it in the Raft recovery guard | The members agree with each other, so only the store and surviving nodes know better. |
| Compare timestamps | The restored controllers' clock soon passes any stored timestamp. |
| **Compare manifests** | `flushed_ts` advances only through an indexer's edit. An indexer exits if the catalog backup is ahead of a fresh view, and a running node's view refuses an older manifest. |

A running indexer still gets replies while the restored clock is behind its view, so the orphan scan also keeps what that view names.

## Measured

Default settings, four partitions, a busy machine, one run: 100,000 documents, then 2,272 requests of six operations over 80 s, with 21 merges. All nodes
were killed and the controllers' disks deleted. `recover` copied 100,413 documents in 4.6 s. The 500 ids that those requests used
equalled the history at the printed timestamp, which was 4.6 s before the last acknowledged write.
