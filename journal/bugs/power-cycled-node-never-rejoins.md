# A connection waited for its handshake for two hours

**Found by** the independent tester of faults. A machine hung for 26 s and was then power-cycled. Its log node and reader never
rejoined, so the next fault was an outage.

**Cause.** The hung machine's kernel accepted each new connection and acknowledged the HTTP/2 preface. The client then waited for the
server's settings with nothing left to send, so it never got a reset. gRPC bounds only the TCP connect, and pings only connections
that have calls. A connection gets its calls after the handshake.

**Fix.** Every connection is pinged from its start (`keepAliveWithoutCalls`), so in any state it ends after 20 s of silence. gRPC allows
no ping interval below 10 s, which is too long for a rejoin. On Linux, both ends therefore also send a TCP probe after 2 s of silence,
which a restarted machine answers with a reset.

**Rejected.** Replacing a channel that stays in `CONNECTING`: after one failure, gRPC reports `TRANSIENT_FAILURE` during all later
attempts, so the state does not show a stuck handshake.

**Cost.** An idle connection carries a probe every 2 s and a ping every 10 s.

**Test.** `ConnectionTimeoutTest`. It covers the ping; the TCP probes need dropped packets, and ran only in the tester's scenario.
