# A failed write of the Raft term cost the whole log

**Found by** the independent tester of the core. A member that stored a term on a full disk had an empty `raft-meta`, and moved its intact
log aside at the next start. When that struck all three members, acknowledged writes were lost.

**Cause.** `AtomicFileOutputStream.close` of Ratis 3.3.1 renames the temporary file even after a failed write.
`StorageRepair` treated an unreadable term like any other corruption.

**Fix.** `TermFile` stores every term and vote of a running member, and renames only after a complete write. At a start, a term file that is
missing, unreadable or older than the log gets the term of the last entry or of the snapshot, and no vote.

| Other use of that stream | After a failed write |
|---|---|
| The first `raft-meta` of a directory | Repaired in the same way |
| `raft-meta.conf` | Restored from the checksummed copy. Without a copy, an empty file is now deleted if the log has a configuration entry. |
| `raft-meta.bootstrap` | Deleted at every start |
| A snapshot's MD5 file | The installation fails in its temporary directory. MD5 files are also deleted before a snapshot is loaded. |

Tidemark's own writers rename only after the write has returned.

**Why keeping the log is safe.** The member has forgotten later terms and its vote, as one with an old disk has, and the `RecoveryGuard` asks
every other member before it votes or follows. A forgotten vote in term T matters only if the candidate can still act in T, or left entries of T.
In the first case that candidate reports T. In the second, each holder of such an entry reports at least T, even if it lost its own file, and
refuses every candidate of T because that one's log is older. A majority holds each committed entry and hence at least its term, so no earlier
leader finds a majority. None of this needs a surviving term file. As for an empty disk, it assumes that no message of a closed member
arrives after the poll that follows the restart.

**Tests.** `TermFileTest`; all four cases failed before. `ErasureTest` now damages `configuration` to make a member move its files aside.

**Cost.** One more directory fsync for each stored term or vote.
