# An attempt outlasted its timeout

**Found by** the independent tester of the clients. With `timeout_ms` 1,000, a Java get or scan blocked for 32 s on a paused
broker, and a Python search for as long as a slow response took.

**Cause.** Java used the timeout of administrative calls for both. Python's socket timeout applied to each read.

**Fix.** Java uses the request's timeout. Python's `Exchange` gives every send and receive the time that remains until one
deadline. A large response on a slow link now needs a `timeout_ms` that covers its transfer.

**Tests.** `TidemarkClientTest.endsGetsAndScansAfterTheirOwnTimeout`, `test_ends_attempt_during_slow_response`.
