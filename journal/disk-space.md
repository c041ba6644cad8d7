# Disk space

## The problem

A one-machine cluster with 1M documents and 700,000 write requests was reported at 22 GB, and its three log nodes exited when caches
and merges took the last space. Release 0.3.0 does the same on a 1 GiB tmpfs, after 215,000 documents.

## Where the space goes

The run in [storage](../docs/storage.md#disk-space) has a fifth of those documents and writes. In MiB:

| | Store | Indexer | Readers | Logs | Reserve files | Total |
|---|---:|---:|---:|---:|---:|---:|
| 0.3.0, at the peak | 676 | 343 | 850 | 429 | | 2,290 |
| 0.3.0, 11 minutes later | 251 | 349 | 618 | 33 | | 1,239 |
| Now, at the peak | 679 | 132 | 844 | 432 | 224 | 2,299 |

Five times the peak is 11 GiB. The reported 22 GB was not reproduced: its documents are unknown, and the full size was not run.
Most of the growth is by design. A segment has 2.2 times the bytes of its JSON, one disk held 4.4 copies of it, and replaced versions, replaced
files and three logs stay for minutes. Two parts were waste:

- The indexer cleaned its cache only after a task, so expired history segments stayed while the cluster was idle: 98 of its 349 MiB.
- It cached large segments of a store on the same disk, which saves only a file copy before a rare merge. Evicting them freed 211 MiB.
  At this size the reserve files take that back; the saving grows with the data, and they do not. The time of the extra copy was not measured.

## Options

| Option | Result |
|---|---|
| Only refuse writes below a threshold | Merges and downloads go on without writes, and the controller must append cuts for searches to stay fresh. |
| Always link caches to a local store | Would save the readers' 844 MiB, but a damaged object would have no copy to repair it. Used only on a low disk, where a merge then needs space for its output once, not 4.4 times. |
| Delete a reserve file when the disk is nearly full | The program that is filling the disk would get it. The file is truncated write by write instead. |
| Let a full log member fall behind while two others take writes | A shard with two full members could not elect a leader, which it needs to serve its log after a restart. Any low log node stopped writes, until [one was tolerated](bugs/one-low-log-disk-stops-writes.md). |
| A new error code | Clients already retry `overloaded`, which a full delta gets too. |

## What failed

The first version deadlocked when a backlog filled the disk while indexing was paused. Brokers hear of a low disk through a heartbeat,
and in that second the load took the space that was meant for flushes. Readers spent their reserve on optional merges of runs. The indexer
then tried to flush its whole buffer, and the log is freed only when every partition is flushed. Three changes, made together, fixed it:
shard leaders check their own disk for each batch, runs are not merged into low space, and the indexer buffers at most a quarter of the
space that it may use.

A check before each Raft append cannot be exact, because another program may take the space first. A member that fails on a full disk is
therefore restarted within its process. A test injects that failure; the race did not occur in 16 fills of a real file system.

## Results

Single runs on a 1 GiB tmpfs and a busy machine:

- With retentions of 20 s and 40 s, a load reached 550,000 documents in 3 minutes, with 177 writes refused as `overloaded`. Deleting 60% of
  them raised the free space to 714 MiB. All 5,219 searches succeeded, no node exited, and at least 25 MiB stayed free.
- Under `verify`, another program filled the disk eight times. After the four single fills the cluster stayed ready; the four times that the program
  kept writing, searches were refused. Writes resumed within 1.4 s of each deletion of its file, and no answer was wrong.
