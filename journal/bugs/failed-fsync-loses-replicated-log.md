# All three members of a shard discarded their log after a failed fsync

**Found by** the independent tester of the log (`failed_fsync_loses_replicated_log`). Three members shared a thin volume that was full for
a moment. After the next reboot each moved its log aside. They elected an empty leader, which acknowledged writes that no read returned.

**Cause.** [A second fsync was taken for proof](failed-fsync-is-acknowledged.md) on every member, and
[nothing kept a short log from leading](n7-exclude-member-overwrites-last-copy.md). Both are fixed there, at the costs stated there.

**Tests.** `FailedFsyncTest.entriesAfterAFailedFsyncSurviveAReboot`, `LogCompletenessTest.membersThatAllLostACommittedEntryElectNoLeader`.
