# An empty log node took its own status for a peer's

**Found by** the independent tester of the deployment (`reused_ip_address_loses_write`). An empty log-0 started at log-1's previous IP
address while DNS still returned it. It asked "log-1" for its last entry, answered itself, and voted for a member that lacked an
acknowledged write.

**Cause.** A connection was taken for proof of who answers. Only votes and appends named their recipient, and one wildcard
certificate serves all nodes.

**Fix.** `RecipientCheck` puts the intended address into the headers of every call that one node makes to another, and the server
refuses another address before any handler runs. A field in `MemberStatus`, as the report suggests, would have left the same hole in
the poll for the cluster id, which counts a majority of replies.

**Cost.** One header in each call, whose cost was [below the noise](../time-breakdown.md#method) of three alternating pairs. `--controllers` must spell each address as that controller's `--host` does,
on every node. The controllers themselves always needed that.

**Test.** `RecipientCheckTest`.
