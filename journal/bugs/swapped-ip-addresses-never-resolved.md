# A connection to the wrong node was never replaced

**Found by** the independent tester of the deployment (`swapped_ip_addresses_never_resolved`). Two nodes restarted with each other's
IP addresses, and their callers stayed connected to the wrong one after DNS was correct.

**Cause.** gRPC resolves a name again only when its connection fails, and this one was healthy.

**Fix.** A node [refuses a call for another address](reused-ip-address-loses-write.md), and says so in the trailers. The caller then
makes its channel idle, so the next call resolves the name and connects again. gRPC answers `UNIMPLEMENTED` before any interceptor
runs, which is the usual reply of a node with another role, so the handler registry now returns that refusal itself. A maximum
connection age was rejected: it would end every healthy stream periodically.

**Cost.** While DNS is wrong, each caller opens at most one connection a second.

**Test.** `RecipientCheckTest`.
