# An exclusion did not cover a member that had replied

**Found by** the independent tester of the log. Both followers restarted, and the leader, which held one uncommitted entry, was lost after
it had replied to the first. `exclude-member` was refused there with "is not waiting for", and the group never elected a leader.

**Cause.** `RecoveryGuard` merged all replies into one bound on the last entry. An exclusion only ended the wait for a reply, so the
lost member's entry stayed in the bound, and no remaining log reached it.

**Fix.** The guard keeps each member's last entry. A node accepts an exclusion also for a member whose entry its own log has not
reached, names that member in a warning every 10 s, and drops the entry once a further request to that member has failed.

## Why this is safe

- The guard is then in the state that it would have had if the reply had been lost in the network, except that it keeps the
  higher term. That state was reachable before, by the same command, so the command's contract is unchanged: it is safe if the node
  kept its disk. Such a node has every entry that it acknowledged, and plain Raft voting protects those.
- Without the command nothing changes: a candidate must reach every member's entry, which equals reaching their maximum.
- The entry of a member that still replies is never dropped, so a mistaken exclusion during an ordinary catch-up has no effect.
- The bound cannot be dropped automatically. A member cannot tell an entry that never committed from one that it acknowledged and
  then lost with its disk.

## An exclusion never ended

A tester's lead, which we reproduced: the set of excluded addresses lasted as long as the process. A member that started later in it, as after a
full disk, did not ask a new node at that address, and so ran without the protection of the guard.

Now each starting member asks an excluded address once before it goes on, a running member asks it every second, and a reply ends
the exclusion. This only adds replies to the bounds. A guard that is open stays open, because a node that returns later either has an
empty disk, or has entries that the operator gave up.

**Tests.** `MemberExclusionTest`.

**Cost.** A shard that starts after an exclusion waits for one failed request, up to 5 s.
