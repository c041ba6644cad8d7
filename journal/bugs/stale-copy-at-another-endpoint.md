# A stale copy at another S3 endpoint counted as the store

**Found by** reading [an earlier fix](new-reader-accepts-stale-copy.md), and reproduced with two MinIO servers.

**Symptom.** Nodes restarted with the `AWS_ENDPOINT_URL` of a copy, and flushed into it. Once the variable was corrected, 6,000 rows were lost.

**Cause.** The recorded location had only the bucket and the prefix.

**Fix.** It has the endpoint too, so another one is [checked like any other location](k9-stale-store-copy.md). After an upgrade, the first indexer records it.

**Test.** `StoreOwnershipTest.aStaleCopyUnderTheSameNameAtAnotherEndpointIsRefused`.

**Cost.** Restoring an older copy at a new endpoint needs the marker. A reader that uses another endpoint than the indexers leaves missing objects to them.

**Not detectable.** A copy that is mounted at the store's path, or served under its endpoint, has the same bytes under the same name as the documented restore.
