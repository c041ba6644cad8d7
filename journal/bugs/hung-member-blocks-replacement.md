# `replace-member` never ended if the old node sent heartbeats but answered no Raft call

**Found by** the independent tester of the core, with a frozen disk and with a blocked RPC port.

**Cause.** The new member's recovery guard asks the old one, unless that is [lost](../member-replacement.md). The controller marked it lost only
when its heartbeats stopped.

**Fix.** A member reports each peer that its guard awaits and to which a request has failed. A leaving member is now also lost if an
active member reports that, and it does not itself report that it is live.

**Why it is safe.** The guard is unchanged: it opens only through a committed membership, under which the lost member can neither lead nor
get a vote. The argument for that state never assumed a stopped process, because a silent node may merely be cut off from the controllers.
It needs a live majority of the active members, which then hold every committed entry and know the current term, and that
condition still applies.

A lost member's copy no longer protects against the loss of another disk, so a working node must not be marked. That is why both signs are
needed. A leader that hands over is briefly not live, and a single request can fail to a node that works.

**Not covered.** If only the link between the new and a live old node is cut, the replacement waits for that link. The group keeps three
live members meanwhile, and the new node now names the cause every 10 s.

**Cost.** None. The replacement of such a node waits for one request to time out, which takes 5 s.

**Test.** `GroupCoordinatorTest.memberWithHeartbeatsIsLostOnlyIfItIsNotLiveAndFailsARequest`.
