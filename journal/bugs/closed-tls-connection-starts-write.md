# A write started although its client had closed the TLS connection

**Found by** the independent tester of the controller's commands (`closed_tls_connection_starts_write`). A write to a briefly paused broker timed out in an
asyncio client, which closed its connection and wrote a newer text through another broker. The old write then committed.

**Cause.** The client sent `close_notify`, and kept TCP open until the broker's own arrived. The check for a closed connection looked only at TCP.

**Fix.** A connection counts as closed once the broker has read `close_notify`.

**Cost.** A change without `commit_deadline_ts` does not start if its client sends `close_notify` right after it. Such a client never got a response,
because the TLS engine closes both directions.

**Test.** `TlsCloseTest`.
