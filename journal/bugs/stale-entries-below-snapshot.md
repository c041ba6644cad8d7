# A former leader's uncommitted entries survived a snapshot

**Found by** the independent tester of the log. A leader was killed with uncommitted entries, returned after `log_retention`
and led again. A member that was then rebuilt from an empty directory applied those entries. Every group was `healthy`, but of the next
200 acknowledged writes up to 31 were lost, and about half had another `commit_ts` in the feed.

## Cause

We assumed that Ratis follows the Raft paper when it installs a snapshot: keep the log only if it holds the snapshot's last entry.
`SegmentedRaftLog.onSnapshotInstalled` compares indexes alone, so a stale segment that ends above the snapshot stays. The next append
truncates it only above the snapshot, and a later leader sends the rest as if it were committed. The rebuilt member counted other
records, and consumers derived timestamps from its count without comparing it with the cut.

## Fix

One invariant: the log is empty, holds the snapshot's last entry with its term, or starts directly after it. Ratis starts a new
segment with each term, so a segment that holds that entry is valid from its start, and earlier segments can be deleted unread.

| When | What keeps it true |
|---|---|
| An installation | `SnapshotInstaller` truncates the log at the snapshot's index just before Ratis publishes the file. The log then ends below the snapshot, the one case in which Ratis deletes all of it. If the log holds the snapshot's last entry, nothing is installed. |
| Every start | `LogRepair` deletes the segments that do not continue the snapshot. That covers a crash at any step, a truncation for damage, and a disk of 0.4.0. Valid segments after a stale one are kept. |

Neither can discard a committed entry. A snapshot is committed state, so an entry with its index and another term can never commit,
and neither can any entry after that one.

Reading the same path in Ratis showed more, all closed in `SnapshotInstaller` or `FollowerAppender`. None was reproduced.

- The state machine loads an installed snapshot on another thread. Until then the member voted with neither its log nor the snapshot.
- An installation clears the log's task queue, which can hold writes and a purge, and deletes segments that a replay is reading.
- The configuration in a request was adopted even from a deposed leader, and was stored only after the snapshot.
- A request without a previous entry let the follower commit one entry that nothing had compared.
- The chunks of an interrupted transfer were never deleted.

We considered never sending an entry at or below the leader's snapshot. The controller's snapshot is at its latest entry, so a
follower that lags by one entry would have received the whole state.

## The second defence

A page now lists every entry with its term and record count, also those that the filter rejects. `ShardReader` checks that the entries of
a range start at its first sequence number, follow each other, and end at its last index, term and count. It checks all that it has
received of a range before it passes any on, and otherwise moves to another member. If no member matches, the consumer stops.

Refusal alone would be dangerous for a member that has already diverged under 0.4.0. Its wrong count is in its snapshot, and every member
reports to the sequencer, so one report would make a cut that no member matches. The view therefore has the sequencer's count at its
last index, and a member adopts it before it applies an entry or reports, and logs an error. That is exact for this bug, because the stale
entries were below a snapshot: no consumer needs them, and all later entries are the same on every member. A member that differs inside
a range still fails the consumer's check at one end of it.

We did not let such a member delete its directory. If 0.4.0 had taken the latest report from the diverged member, the two valid ones would have deleted theirs.

## Tests

`DivergedMemberTest` has both parts of the second defence.

`SnapshotContinuityTest` has the installation and three states of a 0.4.0 disk. On 0.4.0, three cases end with `uncommitted` among
the rebuilt member's values. `ReplicaAgreementTest` is the seeded mix of uncommitted entries, snapshots, empty and old disks and
elections; `-Dtidemark.raftRounds=N` makes it longer. Its first version compacted as often before a rebuild as before the former
leader's return, which deleted the stale segment in time, and two of three seeds passed on 0.4.0.

**Cost.** A start reads one more segment. An installation has more fsyncs. A page has four more numbers for each entry that the filter rejects.

**The tester's script under 0.7.0.** A writer now [keeps a batch that has timed out](unknown-writes-delay-failover.md), and sends no further small batch to that shard meanwhile. One broker thus leaves
one uncommitted entry instead of several, and the script needs four brokers for its trigger.
