# `delta-backlog` could not check its answers

**Found by** a [run of the scenario](../scenario-runs-of-0.5.0.md), which ended with `snapshot_expired` and no verdict.

**Cause.** The reference settles a write of unknown outcome from the change feed. It read the feed only after the last phase, and the scenario keeps 20 s of log.

**Fix.** `ChangeFollower` reads the feed each second from the end of the fill, as `pinned-cursors` already did. It continues after a retryable refusal.

**Test.** `ChangeFollowerTest`, with a fake feed. The whole scenario was not run again. **Cost.** The cluster also serves the feed of one of the 30 tenants.
