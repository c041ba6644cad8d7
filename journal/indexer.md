# Indexer

## Problem

The indexer can lose its disk, be paused for minutes, be replaced, or miss the reply to an edit. None of that may lose a
mutation or delete a referenced object. It must also keep a bounded heap, and be cheap at 200 partitions.

## Decisions

**One recovery path.** After a rejected edit or an unknown outcome, the indexer drops its buffers, begins a new attempt and
resubscribes from the manifests. The new attempt fences every earlier edit, so the manifests that it then reads are final. It
deletes nothing itself: an upload that was not committed is an orphan of an aborted attempt. The alternative, resending the edit
and comparing manifests, needs a rule for each kind of edit. The cost of this choice is that running merges are lost. The one
exception is a merge whose input is no longer in the manifest, which happens normally when a history segment expires.

**The log is the backlog.** Mutations stay on the heap until their flush is committed, in at most a quarter of the heap. When that
is full the subscription blocks; when indexing is paused it is closed. So an object store outage or a full disk needs no spill
file: a failed task is repeated with a backoff of 250 ms to 8 s. Flushes start, largest partition first, when a third of the
buffer waits, so that reading continues while they run.

**Phases.** Flushing all partitions together makes one command, but also makes all merges and downloads compete with queries at
the same moment. Partitions are spread over up to 8 phases of the interval, none shorter than a second. `IndexerTest` checks that
200 idle partitions advance in one command with no object written. Commands are at least 100 ms apart while more tasks are running.

**Three groups of threads:** flushes, small merges and large merges (50,000 entries or more). Segments newer than a running merge
can be merged beside it. That second merge must keep tombstones although the policy, which sees only the newer segments, reports
that it includes the oldest; `IndexerPolicyTest` covers this.

**Copies, not hard links,** between a cache and the local object store. A link is free, but damage to the cached file would then
also be damage to the object that it is fetched from again.

## Measured

With 500,000 documents in 8 partitions, about 1,000 changes/s and the default 30 s interval, the indexer used 0.12 and 0.14
cores in two runs on a shared machine. Idle, its threads used about 0.01 cores.

## Not done

A partition that receives no more writes keeps the expired versions in its ordinary segments on disk.
