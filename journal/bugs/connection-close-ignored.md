# The body of a refused request ran as the next request

**Found by** the independent tester of the clients, from a lead. A write inside the body of a refused request with `Expect: 100-continue`
committed.

**Cause.** Helidon skips an unread body if the response has `Connection: close`, but goes on reading requests from that connection.

**Fix.** `RequestFramer` reads a head only after the previous body has ended, and closes the connection when either side has said so. It
discards up to 1 GiB, not 64 MiB, so that the sender of a 100 MB write can read its 413. See [the main
entry](chunked-body-exhausts-broker.md).

**Test.** `RequestFramingTest.neverRunsARefusedBodyAsARequest`.
