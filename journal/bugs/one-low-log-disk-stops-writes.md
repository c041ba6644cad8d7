# One low log disk of three stopped all writes

**Found by** the developers; it was a documented limit. Writes got `overloaded` until the node had space or was stopped. If it led the controllers and
its disk filled completely, searches got `too_stale`.

**Cause.** Any low log or controller node stopped writes, [so that two members could not fill](../disk-space.md). A leader with a low disk refused batches
and kept leading.

**Fix.** Writes stop only when a group lacks a live majority with space, which still keeps a second member from filling. Followers report their space in
each append reply. A leader whose disk is low steps down after 0.5 s if a majority of followers has space, so a shared disk causes no election.

**Tests.** `DiskShortagesTest`, `LeaderProgressTest`, and `FullDiskTest`, which fills each log node's disk in turn.

**Cost.** The low node goes on appending until its disk and its reserve are full, and is then like a node that is down. If another member fails in that
state, the group has no majority until one of them recovers. For the controllers, that also stops fresh searches.
