# A backup lacked a renamed collection under both names

**Found by** the independent tester of the leads, with `backup_omits_renamed_collection`. With 20,000 collections and a loop of renames,
`backup --keep 0s` exited with 0, lacked the collection, and deleted the earlier backups.

**Cause.** `ClusterView.listCollections` iterated the live map by name, so a rename to an earlier name hid the collection. The store's own
checkpoints had the same gap, since a backup is a copy of one. So did a segment's rebuild, the list of a damaged segment's collections, and `GET /v1/collections`.

**Fix.** The view returns an immutable copy of the catalog of one cut, which it builds at the first listing after a change. Iterating by id
would have kept the collection, but could still show a replaced collection beside its successor.

**Cost.** That copy takes time in proportion to the catalog, during which the view applies no cut.

**Test.** `PublicationTest.anIterationHasEachRenamedCollectionOnce`.
