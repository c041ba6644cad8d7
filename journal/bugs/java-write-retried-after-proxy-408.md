# The Java client repeated a write after a proxy's 408

**Found by** the independent tester of the clients. A proxy forwarded a write and then answered 408 itself. The write committed
twice, and revived a document that another client had deleted.

**Cause.** `isOutcomeUnknown` took any 4xx status for a refusal.

**Fix.** In both clients, only a listed Tidemark error code in a complete error object proves that nothing committed. The same
mistake made a proxy's JSON error a refusal, and a 200 without `commit_ts` a success at timestamp 0; both are now unknown
outcomes. The cost is that a write is not retried after a proxy's own 429.

**Tests.** `TidemarkClientTest.neverResendsWriteThatMayHaveCommitted`, and its counterpart in `test_transport.py`.
