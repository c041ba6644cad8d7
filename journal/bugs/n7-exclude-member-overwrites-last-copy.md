# `exclude-member` on an emptied node overwrote the last copy of a write

**Found by** the independent tester of the log (`n7_exclude_member_overwrites_last_copy`). An emptied and an outdated member elected a leader. The member
with the only copy followed it when it returned, and reads succeeded without an acknowledged write.

**Cause.** Only a sole member compared its log with what the controller had sequenced, and an empty member accepted an exclusion like any other.

**Fix.** `LogCompleteness` refuses every candidate, including the member itself, whose last entry is below the sequenced one in
term or index. The index alone would pass an outdated log with uncommitted entries, so the controller now keeps the term too.
The controller's own group has no such outside record. So a member that started with an empty or damaged log, and has not caught up, refuses
an exclusion without `--accept-data-loss`. An old disk cannot be recognized, and remains the operator's risk in that group.

That option does not let a shard lead without sequenced entries. I rejected such a switch: some readers and indexers may have applied
those records and others never can, so replicas would differ, and half of a request could survive. The way to accept that loss is
`recover` into a new cluster, which starts from one consistent timestamp.

**Cost.** A shard whose sequenced entries no running member has stays without a leader. `LogShard` has the new field
`sequenced_term`, which a replay derives from the reports in old entries.

**Tests.** `LogCompletenessTest.exclusionDoesNotOverwriteTheLastCopy` and `emptyMemberExcludesOnlyIfTheLossIsAccepted`.
