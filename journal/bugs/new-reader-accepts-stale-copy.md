# Nodes reported on a copy of the store as if it were the store

**Found by** the independent tester of the restore fixes, with a reader. The other cases were that tester's leads, or came from reading the code.

**Symptom.** A spare reader started on a stale copy. Once it had a partition, it reported intact objects as damaged. In tests, a reader on a copy
or at the old location of a moved store also cleared real damage, and an indexer there reported an inventory, which releases the log.

**Cause.** The check at the start compared only the manifests of assigned partitions. After it, writes checked the store's marker, but reports did not.

**Fix.**
- A starting node at another location fetches all manifests for the comparison.
- Each report of damage, validity, an inventory or a deletion follows a check of the marker, and names its store id. The controller refuses any
  other id. A move also aborts all upload attempts.
- A complete copy has the current marker, and nothing tells it from a second path to the store. A reader at such a location therefore reports no
  absent object and clears no damage. It still uploads its copies, and the indexer's next check decides whether they arrived.

Such a reader does report a corrupt object: a false report only costs the indexer a read, while waiting for the scrub could take a day. Exiting at
the first absent object was rejected, because real damage would then stop a reader on a second path, which may have the last copy.

**Tests.** `StoreOwnershipTest`: `aReaderWithoutPartitionsRefusesAStaleCopy`, `aReaderOnACopyThatBecameStaleReportsNoMissingObject`,
`aReaderOnACopyClearsNoDamageOfTheStore`, `aNodeAtTheOldLocationNeitherClearsDamageNorReleasesTheLog`, `aMoveFencesTheCommandsThatWerePreparedBeforeIt`.

**Cost.** One GET for each report. Another S3 endpoint has [its own entry](stale-copy-at-another-endpoint.md).
