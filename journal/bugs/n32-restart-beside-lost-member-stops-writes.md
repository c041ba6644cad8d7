# With one member down, the restart of a second stopped all writes

**Found by** the independent testers (`n32_restart_beside_lost_member_stops_writes`, and N72). Two members ran on intact disks, and the restarted one waited for the third.

**Cause.** An old disk looks like a current one, so a member needed every other member's bounds after each start.

**Options.**

| Evidence that the disk is current | Assessment |
|---|---|
| A marker of a clean stop | Covers no crash. |
| The boot id, inode numbers or change times | A copy that is made during a run has the same boot id, and a restored image has the rest. |
| The position that the running peer last saw | The member may have voted for the third and acknowledged its entries since. |
| A promise to that peer to ignore a silent third member | Sound, but the group then stops if the third returns and the peer fails. |
| **A record in shared memory, and a peer's token** | Chosen. |

**Fix.** A member records its term, its last acknowledged or committed entry and its membership version in `/dev/shm` before another node
can learn of them. No copy of a disk includes that record, and a reboot deletes it. It counts only once the member has reached the bounds of its
own recovery. The next run replaces the record, and has lost nothing if its disk is not below it. It refuses votes through the recorded term.

That leaves a member that ran on another machine in between. Each peer therefore keeps one token for the address in memory, and
replaces it when a request does not present it. A run without a proof asks every peer, so it invalidates all tokens of the earlier machine. One
current token completes the proof. The first requests now run concurrently, so that a silent peer does not delay it.

**What remains.** After a reboot, in a new container, without `/dev/shm`, or if no peer has kept running, there is no proof and the member waits as before.
A run on the other machine does not reach a peer that is excluded or lost. If that peer keeps running while it is cut off, and the member returns to the first
machine, on its old disk and without a reboot, that peer's token is wrongly current.

**Cost.** One page of shared memory for each replicated member until the next reboot, and one write to it for each append. Status requests carry a token.

**Tests.** `RestartProofTest`, with old and empty disks and a member that ran elsewhere. The other tests of the module delete the record at each stop, so they still cover the wait.
