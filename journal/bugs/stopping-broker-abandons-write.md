# A stopping broker abandoned a write

**Found by** the independent tester of the clients. A write with `timeout_ms` 30,000 lost its connection 12 s after SIGTERM.

**Cause.** The listener's grace period was 10 s.

**Fix.** Once the port is closed, `ConnectionMonitor` waits up to 35 s for the requests in flight. A write's timeout starts after
its upload, so a body that arrives after the close is refused. Raising Helidon's own grace period would also have waited that long
for connections that never sent a byte.

**Cost.** A stop can take longer, so the systemd unit allows 60 s.

**Test.** `BrokerShutdownTest`.
