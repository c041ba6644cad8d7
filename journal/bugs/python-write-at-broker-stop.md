# Python writes got no response from a stopping broker

**Found by** the independent tester of the clients. With one broker URL, writes that were sent as the port closed had an unknown
outcome.

**Cause.** The client had no other broker, and sent whole requests on connections that the broker never accepted.

**Fix.** After the announcement it sends `Expect: 100-continue`, as the Java client does. A failure before the body is
`connection_failed`, which is retried. That costs one round trip during a stop.

**Test.** `test_repeats_write_whose_body_a_stopping_broker_did_not_request`.
