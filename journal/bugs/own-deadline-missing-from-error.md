# `no_response` lacked the caller's own deadline

**Found by** the independent tester of the answers (`own_deadline_missing_from_error`). A write with its own `commit_deadline_ts` got `no_response` without that
field, in both clients, so a shared error handler could not settle the outcome.

**Cause.** Only the path with an estimated deadline added it to the error.

**Fix.** Both paths add it, unless the broker has named one. It costs nothing.

**Tests.** `TidemarkClientTest.anUnansweredWriteReportsItsOwnDeadline`, and `test_reports_own_deadline_of_unanswered_write` in Python.
