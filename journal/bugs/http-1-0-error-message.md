# An HTTP/1.0 request was refused with a message about percent escapes

**Found by** the independent tester of the clients.

**Cause.** Helidon passes no message with its refusals, and the broker had one text for all of them.

**Fix.** The message follows the status: 505 names HTTP/1.1, and 414 and 431 name their limits. It costs nothing.

**Test.** `RequestFramingTest.namesTheRequiredHttpVersion`.
