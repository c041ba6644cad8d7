# A superseded process made its machine's old disk look current

**Found by** the independent tester of Raft (`superseded_process_renews_restart_proof`), in an unreleased fix. A hung log node was replaced under its DNS name,
resumed for 4 s, and was killed. When the name later moved back, that disk voted without the third member, and the controllers lost acknowledged cuts.

**Cause.** The resumed process polled its peers, and received new tokens for its record.

**Fix.** The [proof of a current disk](n32-restart-beside-lost-member-stops-writes.md) was removed.

**Cost.** N32 and `replacement_stalls_after_restart` are open again. N55 has [another fix](n55-restart-during-replacement-waits-for-silent-node.md).

**Test.** The cases with old disks in `RecoveryTest`. `RestartBesideLostMemberTest` fails the build if a member rejoins after one reply.
