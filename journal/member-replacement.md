# Replacing a Raft member

## Problem

In 0.3.0 a member was its address. A log node that was started at a new address showed as `alive` but joined no shard. The next restart
of another member then stopped all writes, because the [recovery guard](raft.md) waits for every other member.

## Options

| Option | Assessment |
|---|---|
| Bind the old peer id to a new address, and treat the new node as an emptied disk | Needs no configuration change, but gives up the old replica before the new one has any data. In a planned move, the loss of one more machine could then lose an acknowledged write. Not built. |
| The command calls `setConfiguration` on each group | Its death leaves groups half changed, and nothing tells a member with an old disk whom to ask. Not built. |
| The controller commits the intended members, and each leader moves its group there by joint consensus | Chosen. The command only starts the change and waits. |

## Design

A `GroupMembership` lists every member that a group has had; the index is the peer id, so logs of 0.3.0 need no conversion. Each
version is committed by compare-and-set in the controller's log. It is therefore a fact that any node may pass to any other, and it
travels in every Raft request.

| State | Entered when | The guard asks it | It may lead |
|---|---|---|---|
| `ACTIVE` | The request is accepted. Ratis gives it a vote after it has caught up. | Yes | Yes |
| `LEAVING` | It is replaced | Yes | Yes; it hands over first |
| `LOST` | It is leaving and silent while the two remaining members are live | [Once](bugs/lost-member-completes-majority.md) | Only to pass on what it reported |
| `REMOVED` | A majority reports the committed new configuration. It deletes its log. | No | No |

The guard is sound if it asks everyone who can have started a term or an entry that the others lack. So the last two columns are equal,
and the guard starts again whenever a reply brings a newer version. An old disk and the member that was replaced are a majority of the
old configuration, but they must still ask the third member, which tells them.

`--controllers` is version 0. It becomes version 1, and is stored, once the other controllers state the same list. A new node with an
edited list thus adopts the real one and waits as a spare; in 0.3.0 it took the dead member's peer id.

`exclude-member` stays. Once a second member has restarted there is no controller to commit anything, and only the operator knows
whether that member kept its disk. Doing it inside `replace-member` would hide a step that can lose writes in one that cannot.

## What Ratis 3.3.1 does

| Finding | From | Answer |
|---|---|---|
| A new member is admitted only after `setAttemptedToInstallSnapshot`, and with a `matchIndex` | Source | Our appender sets the first, and takes the second from heartbeats too. |
| A member whose timer expires outside its configuration closes itself, even if that entry never commits | Source | `GroupSupervisor` opens it again. The first version did so before Ratis had released the directory's lock. Now it [stands for election](bugs/leader-crash-during-removal-stops-group.md). |
| A dead new member times out only while the leader is idle, and blocks every later change | A hang on real processes; the idle unit test passed | Our appender requests the check after every attempt. |
| A server's id must be in its initial group | Every test failed | The initial group is the current members. A member with entries never stands for election under it. |
| The vote of an empty member is ignored, and a candidate outside the voter's configuration is refused | A stall on real processes, with one member lost and a second emptied | The guard has the stronger rule, so the transport hides the voter's last entry. |

A member whose log predated a replacement did not vote for the new member; that was [fixed later](bugs/vote-after-member-replacement.md).
So was [a defect in the joint consensus of Ratis](bugs/lost-member-elects-stale-leader.md).

## Measurements

Real processes on one busy machine, with four writers.

| Case | Result |
|---|---|
| 20 replacements in a row. In 15, a node was killed, paused or emptied, or all log nodes were killed, within 1.2 s of the request. | All 9,924 acknowledged writes were present. 8 writes failed, all in rounds that killed every log node. |
| The 5 without a fault | 1.7 to 2.1 s each; the longest gap between acknowledgments was 0.26 s. |
| 20 more with another seed, 19 with a fault | All 11,306 writes succeeded and were present. With at most one member down, the longest gap was 0.71 s. |
| 585 MiB of log in 5 shards | 5.2 s for the command; the longest gap was 0.16 s. |

## Memory for shards

Ratis allocates a direct write buffer of the largest entry's size, 34 MiB, for each group, and the JVM limits direct memory to `-Xmx`.
At `-Xmx448m`, 0.3.0 accepted 16 shards, started 11, and was left with 23 MiB of direct memory for the network. A busy shard also keeps up to
three 8 MiB segments and its entry cache on the heap. So a node reports that it fits one group for each 68 MiB, and the controller places no more.
That is 5 shards at 448 MiB, which took 610 MB of 1 MB writes without a failure. A smaller buffer would need a smaller largest request.
