# A body's commit deadline replaced an earlier one in the query

**Found by** the independent tester of the broker and import fixes. A write could commit after the `commit_deadline_ts` of its query.

**Cause.** `WriteParser` treated the query parameter as a default.

**Fix.** The earlier deadline applies.

**Test.** `CommitDeadlineParsingTest`.
