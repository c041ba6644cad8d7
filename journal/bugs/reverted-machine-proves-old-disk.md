# A reverted machine proved its old disk

**Found by** the independent tester of Raft (`reverted_machine_proves_old_disk`), in an unreleased fix. A log node's machine was copied with its shared memory, and later
reverted to that copy. It voted without the member that had the newest write, and the controllers lost acknowledged cuts.

**Cause.** A token stayed valid for every run that presented it, and the record had returned with the disk.

**Fix.** The [proof of a current disk](n32-restart-beside-lost-member-stops-writes.md) was removed.

**Cost.** N32 and `replacement_stalls_after_restart` are open again. N55 has [another fix](n55-restart-during-replacement-waits-for-silent-node.md).

**Test.** The cases with old disks in `RecoveryTest`. `RestartBesideLostMemberTest` fails the build if a member rejoins after one reply.
