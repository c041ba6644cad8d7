# Raft: Ratis with our own transport and appender

## Problem

The log shards and the controller need consensus, on disks that can come back empty or old. Early experiments with Ratis
3.3.1 and SOFAJRaft 1.4.1 lost acknowledged entries that way: of 200 entries, 100 survived on Ratis with an old disk, and
50 on SOFAJRaft with an empty one. They also found that Ratis never lowers a follower's `matchIndex` (no catch-up in 8 s
under an idle leader), and that its linearizable read came from a deposed leader in 8 of 10 trials.

## Options

| Option | Result |
|---|---|
| SOFAJRaft | Early experiment: 49 to 51 MB/s with 256 KB entries against 107 to 207 for Ratis, and 73 MB of jars with JNI. Not used. |
| Ratis with its gRPC transport, wrapped in reflection proxies | Worked in the early experiment. It needs a second port and a second Netty in each log node, and the appender casts the transport to a concrete class. |
| Ratis with a transport on the node's own gRPC server | Chosen. `RaftServerRpc` has four calls. The guard is an ordinary check in each, and a node has one address. |
| Our own Raft | Not tried: elections, the segmented log and snapshot transfer are what a library is for. |

Each group is its own Ratis server. A peer id is the member's index, so a dead member is replaced by starting an empty
node at its address. The guard makes that safe; only a new address needs a [membership change](member-replacement.md). A leadership transfer needs no rule of
its own: the election that it starts sends ordinary vote requests through the guard.

## What reading the source of Ratis showed

The first plan was to use its default appender. These findings led to `FollowerAppender` instead:

1. **A lost signal.** `AwaitForSignal.await` misses a signal that arrives just before it, and the entry then waits for the
   next heartbeat, up to 150 ms. We signal through a one-element queue.
2. **The known way to lower `matchIndex` is unsafe.** `setSnapshotIndex(next - 1)` claims that the follower matches through
   `next - 1`, which is false for an old disk with entries of a deposed leader. We reset it to -1 and let the next
   successful append raise it.
3. **An acknowledgment before the fsync.** A follower acknowledges a retried entry once it is in memory, even if the fsync of
   the first attempt is still running. `RatisMember.handleAppend` checks the flush index.
4. **Requests as large as the largest entry.** The size limit of a request is also that of an entry, 33 MB here. At
   50 MB/s such a request outlasts the election timeout, so our requests stop at 2 MB.

None of these was reproduced as a failure; they come from the source.

## Telling followers the commit index

A follower learns the commit index only with the next request. The first appender sent an extra one after every commit, so
that followers could serve consumers at once. That doubled the Raft messages, and consumers read from the leader anyway, so
it is gone. A consumer that can reach only a follower is up to one heartbeat (150 ms) behind.

## A mistake of ours

The appender first called the inherited `onFollowerTerm`, which takes the server's lock. A deposed leader holds that lock while
it waits for its appenders to stop, so a leader that resumed from SIGSTOP froze for 5 s, and a second fault in that time gave
gaps of 3.6 to 3.9 s. With the call moved to `LeaderState`, the worst gap in 12 faults was 1.3 s.

## Directory fsyncs

Ratis fsyncs file content, but no directory. The guard covers one member's loss, not a power loss that strikes all three.

| Not durable in Ratis | Consequence | Where `StorageSync` syncs |
|---|---|---|
| A new or renamed segment | Acknowledged entries vanish | `DataApi.flush`, which the log worker calls before each fsync. It costs one `stat` a flush and one fsync a segment. |
| The rename of `raft-meta` | A term is used twice | Before a vote is requested or granted, and at the first append of a term |
| A truncation | The new open segment can have the old one's name, which the `stat` would miss | Before the reply to the append |
| The rename of `raft-meta.conf` | The configuration is lost with a compacted entry | Before a compaction, and after a snapshot is installed |
| The group's directories, and entries that a killed process left in the page cache | The log vanishes, or is shorter than reported | At start-up |

`StorageSyncTest` checks the fsync calls and their order with the flight recorder. No power was cut.

## Compaction

A log shard's data is its Raft log, so it compacts at the truncation point, minutes behind the applied index. The owner
therefore passes `(term, index, state)` to `compactLog`, and the automatic snapshots of Ratis are off.

`RecoveryTest` covers an old disk with a lagging third member, an empty follower under an idle leader, snapshot
transfer, a corrupt log and the operator's exclusion.
