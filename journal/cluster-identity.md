# Cluster identity

## Problem

Nothing named the cluster. On real processes of release 0.3.0, an empty second cluster deleted the first one's segments as orphans, one log
disk with higher Raft terms overwrote two healthy members, and an indexer with a mistyped store committed manifests that no reader could load.

## The id

| Option | Finding |
|---|---|
| A name that the operator passes, or a hash of the addresses | A copied configuration has the same one, which is the most common mistake. Addresses also change. |
| A random id, agreed before Raft starts and kept in a file | The first design. If all controllers lose `raft/` but keep the file, they create a new, empty state under the old id, and delete the store's content. |
| **A hash of the random cursor key in the first Raft entry** | A new state always has a new id, and every controller disk of 0.3.0 already has one. It costs a reader for a stopped member's files, and a placeholder id while the first entry commits. |

The first entry alone does not prove an id, because another leader can replace it. A later entry without a genesis does.

An empty controller must not wait for all others, since one may be gone for good. But if it stored the first id that it heard, it and one foreign
disk would be a majority, and the healthy member would be told to wipe itself. So its choice is neither stored nor advertised until a leader confirms it.

## RPCs

A header would be ignored by a 0.3.0 node at a reused address, which would then execute the call. The id is therefore part of the method name:
no release has a handler for another cluster's calls.

## The store

| Option | Finding |
|---|---|
| The id as a prefix of all keys | Hides a mistyped location, and the objects of 0.3.0 would have to move. |
| One object, created with a conditional put | Needs a server that honours `If-None-Match`, and its content can be damaged. Two indexers of one new cluster can still mark two stores. |
| **An empty object with the id in its key: write, list, then commit in the controller** | Needs only consistent listing. Racing clusters can both withdraw, so they retry with jitter. Of three that started together on MinIO, one won. |

An empty directory at a node's start can be an unmounted volume or a lost store, so only the operator may mark it. A running node can tell
them apart by the directory's inode.

## Data without an id

| Data | Proof |
|---|---|
| Controller disk | Its state |
| Store | A rows file with the manifest's size and checksum. Keys prove nothing: every cluster starts with `a1-p0-0`. |
| Log disk without a controller | A broker's random writer id that another member of the shard has too. Terms and indexes are often equal in two young clusters. Two foreign disks in one shard would confirm each other, so the disk is [also compared with the cuts](bugs/k10-foreign-log-disks-confirm-each-other.md). |
| Reader or indexer disk | None needed: each file is checked against the manifest, and a delta checkpoint against the cursor key. |

Swapped disks of one cluster are accepted. The recovery guard already treats every disk as possibly old, and refusing both would stop the cluster.

## A new IP address

The JVM and gRPC each cache a lookup for 30 s. With a controller restarted at another loopback address, a broker reached it after 25.2 s; with
both caches at 1 s, after 2.1 s, the restart included (one run each, on a busy machine). Connection attempts now time out after 3.5 s instead of
30 s, because a vacated address sends no reset. Loopback cannot show that effect, so it is not measured.
