# A broker that was cut off from only the controller's leader served nothing

**Found by** the independent tester of the log. Every write got `unavailable` or `commit_unknown`, and every search `too_stale`, for as
long as the cut lasted.

**Cause.** Only the leader answers requests, and its followers had no reason to elect another.

**Fix.** After 1 s without a cut directly from a leader, any node opens one more stream, through a follower (`LeaderRelay`). The follower
forwards both directions unchanged (`RelayService`), so the leader sees an ordinary session and no proof of freshness changes. The node
tries the members in turn, and closes the stream once a leader reaches it directly.

**Rejected.** A step-down would let one broker with a bad link cause election after election.

**Cost.** One more hop during the cut. While the controller has no leader, each node makes up to five more calls a second.

**Test.** `ControllerClusterTest.clientThatIsCutOffFromOnlyTheLeaderIsServed`.
