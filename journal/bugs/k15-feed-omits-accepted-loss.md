# The change feed did not show an accepted loss

**Found.** It was a stated limit of release 0.4.0: a consumer kept documents that the cluster had removed.

**Cause.** A loss changes documents by a manifest edit, and the feed reads only the log.

**Fix.** The manifest records the timestamp and collections of each loss. A read of such a collection with an earlier `after_ts`
gets `snapshot_expired`, on which a consumer already scans again.

**Test.** `HttpApiTest.refusesTheChangesBeforeAnAcceptedLossInTheCollection` and `RepairModelTest`.

**Cost.** One scan for each consumer.

**Rejected.** Emitting deletes: without the rows file, the ids are unknown.
