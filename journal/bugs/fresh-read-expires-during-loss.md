# A search with `min_ts` got `snapshot_expired` while a loss was applied

**Found** once in a test run, and then by reading the code. It was not reproduced on processes.

**Cause.** A loss ends the collection's snapshots until its own timestamp. A broker may have selected a slightly earlier one, and passed the reader's refusal on.
That code is not retryable, although the client had named no snapshot.

**Fix.** If a snapshot that the broker selected has ended, the read gets `unavailable`, as it does while the segment is lost, and clients retry it.
Raising the selected snapshot would not do, because a reader can learn of the loss before the broker.

**Test.** `SearchTest.refusesAsRetryableIfALossEndsTheSnapshotThatTheBrokerSelected`.
