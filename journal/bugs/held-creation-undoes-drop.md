# A client's retried creation brought back a dropped collection

**Found by** the independent tester of the clients (`held_creation_undoes_drop`). A paused broker held the first attempt of `create_collection`. The retry succeeded
elsewhere, the client dropped the collection, and the held attempt created it again.

**Cause.** The clients treated a request that can be repeated as one that is harmless at any time. The same held for a pin's renewal and release, the indexing
pause, drains and counts.

**Fix.** Those routes accept `commit_deadline_ts`. The clients send one with each attempt, remember those of unanswered attempts by path, and make the next
call for that path wait. A retry of the same call does not wait, and neither do writes to a created collection. If a later attempt is refused for a transient reason,
the call still reports the unknown outcome of the earlier one.

**Cost.** A client without a recent timestamp needs one more round trip for these calls. A broker of release 0.6.0 refuses the parameter, so brokers are upgraded before clients.

**Tests.** `TidemarkClientTest.aLaterCallWaitsForTheUnansweredAttemptOfARepeatedOne`, `TidemarkClientTest.aRefusalDoesNotHideTheUnknownOutcomeOfAnEarlierAttempt`,
and `test_waits_for_unanswered_attempt_of_repeated_call` in Python.
