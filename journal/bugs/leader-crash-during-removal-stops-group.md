# A leader's crash during a replacement stopped the group until it returned

**Found by** the independent tester of member replacement, in three of three runs. No write was lost. The window is about one commit.

**Cause.** The old member's vote is needed until its removal commits, but Ratis shuts down a member whose election timer expires outside the new half of its
configuration. It was reopened with a new recovery guard, which waited for the dead leader. With the longest log, it also refused every candidate, and could
not be one. A new member that lacked the entry of its own admission was shut down too. After a restart, Ratis lets neither of them vote until a leader calls.

**Fix.** A member outside its configuration is an ordinary follower and candidate whose own vote does not count, as in section 4.2.2 of Ongaro's thesis.
`RatisInternals.enableElections` gives each round of its election an equivalent configuration that Ratis accepts. If it wins, it commits nothing. It copies its log to a majority,
and hands the leadership to one of those members.

**Failed attempt.** At first that leader committed, after which Ratis closes it while holding the server's monitor. On real processes, one such member stayed
in the state `CLOSING` for good; we infer a deadlock. A leaving leader whose transfer had failed could already take that path, so it no longer removes itself.

## Why this is safe

- The guard is unchanged. The member keeps it only because it is no longer closed, and each of its requests passes its own guard and the voter's.
- It needs exactly the votes that its logged configuration requires. A joint configuration's halves are swapped. A stable one becomes the old half, and the new half
  adds the candidate, so a majority of the first implies one of the second. `CandidateConfigurationTest` compares all cases of five members with Ratis's own count.
  The shortcut of Ratis for a group of one does not apply, because it needs the candidate in the old half.
- The substitute is never logged. The leader's only entry repeats the logged configuration's new half, as that of every leader does.
- A guard asks every leaving and every new member, so it covers this leader's terms and entries. Members that know of its removal refuse it.

**Tests.** In `MembershipChangeTest`: `leaderCrashDuringTheRemovalStopsNoWrites`, `restartedOldMemberPassesOnTheOnlyCopyOfItsRemoval`,
`newMemberThatLacksItsAdmissionVotesAfterALeaderCrash` and `leaderWhoseTransferFailsDoesNotRemoveItself`.

**Cost.** If such a member wins, the failover takes a second election. More of our code depends on private members of Ratis.

**Runs.** 44 replacements in a row on real processes, under writes. In 33, the controllers' leader was killed 0.15 to 0.6 s after the request, and the longest gap between
acknowledgments was 1.5 s. In 11, a lost member returned as that leader was paused. All 16,642 acknowledged writes were present, and the new node's RPC port always answered.
A member outside its configuration led once.
