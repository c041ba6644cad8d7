# With one member down, the restart of a second stopped all writes

**Status: open.**

**Found by** the independent testers (`n32_restart_beside_lost_member_stops_writes`, and N72). Two members ran on intact disks, and the restarted one waited for the third.

**Cause.** An old disk looks like a current one, so a member needed every other member's bounds after each start.

**Options.**

| Evidence that the disk is current | Assessment |
|---|---|
| A marker of a clean stop | Covers no crash. |
| The boot id, inode numbers or change times | A copy that is made during a run has the same boot id, and a restored image has the rest. |
| The position that the running peer last saw | The member may have voted for the third and acknowledged its entries since. |
| A promise to that peer to ignore a silent third member | Sound, but the group then stops if the third returns and the peer fails. |
| A record in shared memory, and a peer's token | Built in `14937b4c`, broken by a tester, and removed. |

**The attempt that failed.** A member recorded its term, its last acknowledged entry and its membership version in `/dev/shm` before another node could
learn of them, on the assumption that no copy of a disk includes that record. Each peer kept a token for the address, and replaced it when a run
elsewhere did not present it. A disk that reached the record, and one current token, made the proof. It passed this script, those of N55 and
`replacement_stalls_after_restart`, and its author's tests with old, empty and moved disks.

Within 20 minutes, the independent tester of Raft lost acknowledged writes through it in two ways:
[a superseded process](superseded-process-renews-restart-proof.md) and [a reverted machine](reverted-machine-proves-old-disk.md). Its author knew a third: a
run elsewhere does not reach a peer that is excluded or lost. Each report has a patch for its own case. But all three come from one fact: the record and the disk
are on the same machine, which can return to an earlier state as a whole, and the peer that replies was not party to the promises that are in doubt.

**Why the wait stays.** The member may have acknowledged an entry together with the silent member alone. Only those two know, and one of them cannot trust
its own memory. The wait costs availability after two faults, and `exclude-member` ends it; the proof cost acknowledged writes.

**Why no proof exists.** Let A run, C be silent, and B restart. In one run, B's machine has simply restarted. In the other, it was copied with its memory at the same point, then acknowledged
a write with C while A was cut off, and was then reverted to the copy. A and B have the same state and get the same messages in both, and a leader without C loses the write in the second.
[Generations](superseded-process-acknowledges.md) do not help: they fence what an earlier process does later, not what it has done.

**Test.** `RestartBesideLostMemberTest` is expected to fail.
