# An emptied member that restarted during its copy accepted `exclude-member`

**Found by** the independent tester of Raft, from the code, and reproduced in process. A member started with an empty disk, copied the first entries and restarted. It then
accepted an exclusion without `--accept-data-loss`, although it lacked entries that it had acknowledged.

**Cause.** [That refusal](n7-exclude-member-overwrites-last-copy.md) depended on a flag in memory, which a start derived from the log. A partial copy looks like any other log.

**Fix.** A member that starts with an empty or damaged log creates the file `incomplete` durably, before it accepts an entry. It deletes the file once it leads, or has stored
every last entry that its peers reported. The leader's commit index, which ended the refusal before, can lag after an election.

**Failed.** Requiring that index as well. The members of a new cluster then kept the file until a heartbeat after their replay, and `MemberExclusionTest` stopped one before that.

**Cost.** One empty file and one fsync at such a start. If a power loss undoes the deletion, an exclusion needs the option until the member has caught up again.

**Test.** `LogCompletenessTest.emptiedMemberThatRestartsDuringItsCopyStillRefusesAnExclusion`.
