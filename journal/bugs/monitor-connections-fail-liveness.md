# Idle connections failed the liveness probe

`monitor_connections_fail_liveness`. **Found by** an independent tester. With 128 keep-alive connections to the monitor port, every probe was reset.

**Cause.** At its limit, the JDK's server closes each new connection and no old one. Disabling keep-alive would not help against connections that send nothing.

**Fix.** The port uses Netty on a thread of its own. A connection closes after one response or 20 s, and beyond 256 a new one displaces the oldest.
`/healthz` is answered on that thread, and `/readyz` and `/metrics` have one more each, so slow scrapes delay no probe.
A client that opens 256 connections between a probe's connection and its request can still displace it, so `deploy/kubernetes` also has a NetworkPolicy
for the port. That policy has not run on a cluster.

**Cost.** Each scrape opens a connection, and scrapes run one at a time. Under Kubernetes, Prometheus must be in the namespace that the policy names.

**Test.** `MonitorServerTest.openConnectionsAndBlockedScrapesFailNoProbe`.
