# A lost history segment ended the pins of other collections

**Found.** The independent tester of the repair fixes lost a segment and its history segment, both of one collection. After
`accept-loss --all`, the pinned cursor of another collection got `snapshot_expired`.

**Cause.** A damaged history segment that preceded an accepted loss was removed without an acceptance, and without waiting for
a cache. That edit ended all of the partition's snapshots before the loss.

**Fix.** It is removed in this way only if its snapshots have already ended. Otherwise a cache repairs it, or it is listed as lost,
and its acceptance ends only its own range and collections.

**Test.** `AcceptedLossTest.listsALostHistorySegmentThatPrecedesAnAcceptedLoss`.

**Cost.** The operator may have one more loss to accept.
