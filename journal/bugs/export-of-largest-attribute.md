# The largest attribute could not be restored

**Found by** the independent testers of the clients (`import`) and of the operator's tools (`recover`). Both commands stopped with
`payload_too_large` at an attribute that had filled a write of 16 MiB.

**Cause.** The restoring patch added empty arrays, `timeout_ms`, `commit_deadline_ts` and, with a version, the marker of `DocumentParts`.

**Fix.** If only that makes a write fit, the Java client omits the empty arrays and sends the two fields as query parameters, which
the broker now accepts. Omitting the deadline would have allowed a late commit. The marker follows in its own patch.

The marker also pushed a document of 20 MiB over its limit if the last part was smaller than the marker. `DocumentSize` now extends that part.
If it cannot, the [marker is removed earlier](import-marker-at-both-limits.md).

**Cost.** Two query parameters in the API. A broker of an older release refuses them.

**Tests.** `InterruptedImportTest.restoresAnAttributeThatFilledARequestAndKeepsItsCommitDeadline`, `VersionedImportTest.restoresADocumentAtTheSizeLimit`.
