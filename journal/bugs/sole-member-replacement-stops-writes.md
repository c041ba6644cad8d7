# The replacement of a silent sole member stopped its shard for good

**Found by** the independent tester of the log (`sole_member_replacement_stops_writes`). Writes got 503 even after the old node had returned with its disk.

**Cause.** The planner checked only the other members, of which there were none, and marked the only copy as lost. Removing it first left an empty configuration.

**Fix.** A group of one is replaced only while it has a leader, and its old member is never marked as lost later. If that node stops midway, the
replacement continues when it returns.

**Cost.** `replace-member` answers `unavailable` in that state. A shard that release 0.6.0 has already left there needs `recover`.

**Test.** `GroupCoordinatorTest.soleMemberIsReplacedOnlyWhileItLeadsAndIsNeverLost`.
