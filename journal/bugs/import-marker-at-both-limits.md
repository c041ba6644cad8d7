# A document at two limits could not be restored

**Found by** the developers, in the [fix for the largest attribute](export-of-largest-attribute.md). An import stopped at a document with a version
that was within about 70 bytes of 20 MiB, and whose last large attribute filled a request.

**Cause.** That request had no room to remove the marker of `DocumentParts`, and the document had no room to keep it.

**Fix.** For such a document, a patch removes the marker before that attribute is written. A repeated import that finds the row's version without one of
the remaining attributes fails and asks for a higher version, so an interrupted import never looks complete.

**Cost.** For such a document only, an interruption during the last patches cannot be resumed, and a repeated import also fails after a patch has
removed one of those attributes.

**Rejected by reasoning.** Exempting the marker from the limit would change what a logged patch does, and so the log format.

**Tests.** `VersionedImportTest`: `restoresADocumentAtTheSizeLimitWhoseLastLargeAttributeFillsARequest` and
`repeatedImportCompletesOrRefusesADocumentWithoutRoomForTheMarker`.
